# A renewed credential was not used, and an unusable one was

**Found by** an independent test of the security promises (model-run).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A process whose credential was revoked, and then renewed, stayed refused until its restart | It had reconnected with the revoked certificate. The server refused each message but kept the connection, so no handshake followed | The server ends the connection within 0.5 s of a refusal |
| A truncated `etcd-credential.pem` stopped all I/O at etcd's next restart | libcurl read the files for each connection | `TlsFileCache` keeps the last usable contents, and logs why the new ones are not |

**Option not taken.** Closing a revoked credential's connection in the handshake would hide the reason from its holder.

**Cost.** Three `stat` calls for each request to etcd.

**Tests.** `RevocationRestoreTest.ConnectionOfARevokedCredentialEndsAfterTheRefusal` and `EtcdStoreTest.TruncatedCredentialLeavesThePreviousOneInUse`.
