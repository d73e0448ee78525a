#pragma once

#include "rpc/heartbeat.pb.h"
#include "rpc/peer_probe.pb.h"
#include "rpc/wire.h"

namespace cleat {

// Bounds an assignment, so that it fits in one message.
inline constexpr size_t kMaxReplicasPerNode = 84'000;
inline constexpr size_t kMaxAddressBytes = 300;
inline constexpr uint32_t kMaxShardCount = 256;

// kConflict: the directory belongs to another cluster. kAlreadyExists: the node is running.
inline constexpr Method<proto::RegisterRequest, proto::RegisterResponse> kRegister{50,
                                                                                   kChunkservers};
// kNotFound: register again. kFenced: a later process has registered under this name.
inline constexpr Method<proto::HeartbeatRequest, proto::HeartbeatResponse> kHeartbeat{
    51, kChunkservers};
inline constexpr Method<proto::RegisterRequest, Empty> kCheckNodeIsNotRunning{104, kChunkservers};
// For a directory that names no cluster, while too few controllers confirm one. Succeeds if an
// operator has allowed the node of that name a new disk in this cluster.
inline constexpr Method<proto::DiskIdentity, Empty> kCheckDiskReplacement{105, kChunkservers};
// Succeeds without an effect if the process is not the node's registered one.
inline constexpr Method<proto::ExitReport, Empty> kReportExit{57, kChunkservers};

// The controller sends these on the channel of the node's last heartbeat.
inline constexpr Notification<Empty> kRequestHeartbeat{52, kControllers};
inline constexpr Method<proto::PeerPositionsRequest, proto::PeerPositions> kGetPeerPositions{
    53, kControllers};
inline constexpr Method<proto::ReplicaLogsRequest, proto::ReplicaLogs> kGetReplicaLogs{
    55, kControllers};
inline constexpr Method<proto::PeerProbeRequest, proto::PeerProbeResponse> kProbePeer{58,
                                                                                      kControllers};
inline constexpr Duration kPeerProbeTimeout = 2s;
inline constexpr size_t kProbePaddingBytes = 10 * kKiB;  // More than a jumbo frame.

// Between the control threads of two chunkservers.
inline constexpr Method<proto::PeerProbeRequest, proto::PeerProbeResponse> kGetRemainingLease{
    59, kChunkservers};
inline constexpr uint8_t kPingMethodId = 54;

}  // namespace cleat
