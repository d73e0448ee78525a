// Runs the etcd client against real etcd members with mutual TLS.

#include "controller/etcd/etcd_store.h"

#include <gmock/gmock.h>

#include <csignal>
#include <regex>
#include <thread>

#include "base/files.h"
#include "cli/credentials/credential_directory.h"
#include "cli/dev/node_files.h"
#include "cli/dev/node_launcher.h"
#include "cli/dev/ports.h"
#include "io/run_task.h"

namespace cleat {
namespace {

using ::testing::HasSubstr;

constexpr int kMaxAttemptCount = 20;

class EtcdStoreTest : public ::testing::Test {
 protected:
  // One member has no elections, which would make the outcome of a transaction unknown.
  virtual int GetMemberCount() const { return 1; }

  void SetUp() override {
    std::string directory = ::testing::TempDir() + "cleat-etcd-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    cluster_.directory = directory;
    for (int index = 0; index < GetMemberCount(); ++index) cluster_.AddNode(NodeRole::kEtcd);
    cluster_.AddNode(NodeRole::kController);
    ASSERT_TRUE(AssignPortsAndSave(cluster_).ok());
    members_.assign(cluster_.nodes.begin(), cluster_.nodes.end() - 1);
    ASSERT_TRUE(WriteClientFiles(cluster_, /*cluster_id=*/0).ok());
    for (const DevNode& node : cluster_.nodes) ASSERT_TRUE(WriteNodeFiles(cluster_, node).ok());
    StartMembers(members_);
    thread_ = *IoThread::Start("test", {.polling = false});
    OpenStore(GetControllerFiles());
  }

  void TearDown() override {
    if (thread_) {
      thread_->RunAndWait([this] {
        stream_.reset();
        store_.reset();
      });
    }
    EXPECT_TRUE(StopNodes(cluster_, members_).ok());
    std::filesystem::remove_all(cluster_.directory);
  }

  TlsFiles GetControllerFiles() const {
    const auto bundle = cluster_.GetNodeDirectory(cluster_.nodes.back());
    const auto credential = bundle / kEtcdFiles.credential;
    return {bundle / kEtcdFiles.authority, credential, credential};
  }

  void StartMembers(const std::vector<DevNode>& members) {
    Result<NodeLauncher> launcher = NodeLauncher::Create(cluster_);
    for (const DevNode& member : members) ASSERT_TRUE(launcher->StartNode(member).ok());
    const Status status = launcher->WaitUntilReady(2min);
    ASSERT_TRUE(status.ok()) << status.message();
  }

  void OpenStore(const TlsFiles& tls, const std::string& prefix = "/test/") {
    thread_->RunAndWait([&] {
      store_ = *CreateEtcdStore(thread_->GetRuntime(),
                                {cluster_.ListAddresses(NodeRole::kEtcd), prefix, tls});
    });
  }

  template <typename Method, typename Argument>
  auto Call(Method method, Argument argument) {
    return RunTaskAndWait(*thread_, [&] { return (store_.get()->*method)(argument); });
  }

  Result<Revision> Commit(const Transaction& transaction) {
    return Call(&MetadataStore::Commit, transaction);
  }

  Result<RangePage> ReadRange(const RangeRequest& request) {
    return Call(&MetadataStore::ReadRange, request);
  }

  // Retries, because the members may be electing a leader.
  Revision PutValue(const std::string& key, const std::string& value) {
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const Result<Revision> revision = Commit({.puts = {{key, value}}});
      if (revision.ok()) return *revision;
    }
    ADD_FAILURE() << "cannot put " << key;
    return 0;
  }

  void StartWatch(Revision after) {
    thread_->RunAndWait([&] { stream_ = store_->Watch(after); });
  }

  Result<std::vector<KeyChange>> ReadChanges() {
    return RunTaskAndWait(*thread_, [&] { return stream_->ReadChanges(); });
  }

  // Expects the stream to deliver each revision up to `last` once, with one change in each.
  void ExpectEveryRevision(Revision& previous, Revision last) {
    while (previous < last) {
      const auto changes = ReadChanges();
      ASSERT_TRUE(changes.ok());
      for (const KeyChange& change : *changes) ASSERT_EQ(change.revision, ++previous);
    }
  }

  DevCluster cluster_;
  std::vector<DevNode> members_;
  std::unique_ptr<IoThread> thread_;
  std::unique_ptr<MetadataStore> store_;
  std::unique_ptr<ChangeStream> stream_;
};

class EtcdFailoverTest : public EtcdStoreTest {
 protected:
  int GetMemberCount() const override { return 3; }
};

TEST_F(EtcdStoreTest, ComparisonMayAllowALaterRevision) {
  const Revision revision = PutValue("a", "1");
  const auto commit_if_modified_since = [&](const std::string& key, Revision since) {
    return Commit({{{key, since, /*allows_later=*/true}}, {{"b", ""}}}).status().code();
  };
  EXPECT_EQ(commit_if_modified_since("a", revision - 1), StatusCode::kOk);
  EXPECT_EQ(commit_if_modified_since("a", revision), StatusCode::kOk);
  EXPECT_EQ(commit_if_modified_since("a", revision + 1), StatusCode::kConflict);
  EXPECT_EQ(commit_if_modified_since("absent", revision), StatusCode::kConflict);
}

TEST_F(EtcdFailoverTest, MemberWithAClusterOfItsOwnIsNotUsed) {
  PutValue("a", "1");
  const std::vector<DevNode> others(members_.begin() + 1, members_.end());
  const auto directory = cluster_.GetNodeDirectory(members_[0]);
  const std::string config = *ReadWholeFile(directory / "config.yaml", kMiB);
  ASSERT_TRUE(
      WriteWholeFile(directory / "config.yaml",
                     std::regex_replace(config, std::regex(",etcd-[23]=https://[0-9.:]+"), ""))
          .ok());
  // The store's thread is blocked meanwhile, so no probe precedes the reads. Pages of several keys
  // go to each member in turn.
  std::vector<Task<Result<RangePage>>> reads;
  thread_->RunAndWait([&] {
    ASSERT_TRUE(StopNodes(cluster_, {members_[0]}).ok());
    std::filesystem::remove_all(directory / "data");
    StartMembers({members_[0]});
    for (const size_t limit : {1, 2, 2, 2}) reads.push_back(store_->ReadRange({"a", "b", limit}));
  });
  for (Task<Result<RangePage>>& read : reads) {
    Result<RangePage> page = RunTaskAndWait(*thread_, [&] { return std::move(read); });
    // The others may be electing a leader.
    for (int attempt = 0; !page.ok() && attempt < kMaxAttemptCount; ++attempt)
      page = ReadRange({"a", "b"});
    ASSERT_TRUE(page.ok()) << page.status().message();
    EXPECT_EQ(page->entries.size(), 1);
  }

  // Neither is it once the others are down.
  ASSERT_TRUE(StopNodes(cluster_, others).ok());
  EXPECT_THAT(ReadRange({"a", "b"}).status().message(), HasSubstr("belongs to etcd cluster"));
}

TEST_F(EtcdStoreTest, TransactionsCompareAndRangesPaginate) {
  const std::string binary_key("a\0\xff\n", 4);
  const Revision first = PutValue(binary_key, binary_key);
  EXPECT_EQ(Commit({{{binary_key, 0}}, {{"b", "lost"}}}).status().code(), StatusCode::kConflict);
  const Revision second = *Commit({{{binary_key, first}, {"b", 0}}, {{"b", ""}, {"c", "3"}}});
  EXPECT_EQ(second, first + 1);

  const RangePage page = *ReadRange({"", "z", 2});
  ASSERT_EQ(page.entries.size(), 2);
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.entries[0].key, binary_key);
  EXPECT_EQ(page.entries[0].value, binary_key);
  EXPECT_EQ(page.entries[1].value, "");
  EXPECT_EQ(page.entries[1].mod_revision, second);

  const Revision third = *Commit({.deletions = {{"a", "c"}}});
  EXPECT_EQ(ReadRange({"", "z", 9})->entries.size(), 1);
  const RangePage old_page = *ReadRange({"", "z", 9, second});
  EXPECT_EQ(old_page.entries.size(), 3);
  EXPECT_EQ(old_page.revision, third);

  OpenStore(GetControllerFiles(), "/other/");
  EXPECT_TRUE(ReadRange({"", "z", 9})->entries.empty());
}

TEST_F(EtcdStoreTest, TransactionLimitsMatchTheInterface) {
  Transaction transaction;
  for (size_t index = 0; index < kMaxTransactionOperations; ++index) {
    transaction.comparisons.push_back({fmt::to_string(index), 0});
    transaction.puts.push_back({fmt::to_string(index), std::string(11 * kKiB, 'x')});
  }
  EXPECT_TRUE(Commit(transaction).ok());
  transaction.puts.push_back({"excess", ""});
  EXPECT_EQ(Commit(transaction).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(Commit({.puts = {{"key", std::string(kMaxTransactionBytes, 'x')}}}).status().code(),
            StatusCode::kTooLarge);
}

TEST_F(EtcdStoreTest, WatchDeliversWholeRevisionsUntilCompaction) {
  const Revision first = PutValue("a", "1");
  StartWatch(first);
  const Revision second = *Commit({.puts = {{"b", ""}}, .deletions = {{"a", "b"}}});
  const std::vector<KeyChange> changes = *ReadChanges();
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].key, "a");
  EXPECT_EQ(changes[0].value, std::nullopt);
  EXPECT_EQ(changes[1].value, "");
  EXPECT_EQ(changes[1].revision, second);

  const Revision third = PutValue("c", "3");
  EXPECT_TRUE(Call(&MetadataStore::Compact, third).ok());
  EXPECT_TRUE(Call(&MetadataStore::Compact, second).ok());
  for (const size_t limit : {1, 2}) {  // Through the gateway, and through gRPC.
    const Status status = ReadRange({"", "z", limit, second}).status();
    EXPECT_EQ(status.code(), StatusCode::kOutOfRange);
    EXPECT_THAT(std::string(status.message()), HasSubstr("compacted"));
  }
  StartWatch(first);
  EXPECT_EQ(ReadChanges().status().code(), StatusCode::kOutOfRange);
}

TEST_F(EtcdStoreTest, WatchOmitsNoDeletionOfTheCompactionRevision) {
  const Revision first = PutValue("a", "1");
  const Revision second = *Commit({.puts = {{"b", ""}}, .deletions = {{"a", "b"}}});
  ASSERT_TRUE(Call(&MetadataStore::Compact, second).ok());
  std::this_thread::sleep_for(500ms);  // etcd removes the tombstone in the background.
  StartWatch(first);
  const Result<std::vector<KeyChange>> changes = ReadChanges();
  EXPECT_EQ(changes.status().code(), StatusCode::kOutOfRange);
}

TEST_F(EtcdStoreTest, KeysEndWithTheirSession) {
  const SessionId session = *Call(&MetadataStore::CreateSession, 60s);
  ASSERT_TRUE(Commit({.puts = {{"leader", "1", session}}}).ok());
  EXPECT_TRUE(Call(&MetadataStore::RenewSession, session).ok());
  EXPECT_TRUE(Call(&MetadataStore::EndSession, session).ok());
  EXPECT_TRUE(ReadRange({"", "z", 1})->entries.empty());
  EXPECT_EQ(Call(&MetadataStore::RenewSession, session).code(), StatusCode::kNotFound);
  EXPECT_EQ(Call(&MetadataStore::EndSession, session).code(), StatusCode::kNotFound);
  EXPECT_EQ(Commit({.puts = {{"leader", "1", session}}}).status().code(), StatusCode::kNotFound);
}

TEST_F(EtcdFailoverTest, SurvivesThePauseAndTheDeathOfEachMember) {
  Revision watched = PutValue("key", "0");
  StartWatch(watched);
  const SessionId session = *Call(&MetadataStore::CreateSession, 10min);
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const DevNode& member : members_) {
      const NodeProcess process = NodeProcess::Find(cluster_, member);
      process.SendSignal(signal);
      ExpectEveryRevision(watched, PutValue("key", member.name));
      EXPECT_TRUE(Call(&MetadataStore::RenewSession, session).ok());
      process.SendSignal(SIGCONT);
      if (signal == SIGKILL) StartMembers({member});
    }
  }
}

TEST_F(EtcdStoreTest, ReportsAnOutageAndRecovers) {
  Revision watched = PutValue("key", "0");
  StartWatch(watched);
  ASSERT_TRUE(StopNodes(cluster_, members_).ok());
  const Status status = ReadRange({"", "z", 1}).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(std::string(status.message()), HasSubstr(FormatLoopbackAddress(members_[0].port)));
  StartMembers(members_);
  ExpectEveryRevision(watched, PutValue("key", "1"));
}

class EtcdExpirationTest : public EtcdStoreTest {
 protected:
  static constexpr std::chrono::seconds kShortLifetime = 6s;

  // Replaces the files of `node`. An etcd member presents them without a restart.
  std::chrono::sys_seconds IssueBundle(const DevNode& node, std::chrono::seconds lifetime) {
    return CredentialDirectory(cluster_.directory / "credentials")
        .IssueEtcdBundle({"127.0.0.1"}, lifetime, cluster_.GetNodeDirectory(node))
        ->expiration_time;
  }
};

TEST_F(EtcdExpirationTest, ConnectionsEndWithTheControllersCertificate) {
  const auto expiration_time = IssueBundle(cluster_.nodes.back(), kShortLifetime);
  OpenStore(GetControllerFiles());
  Revision watched = PutValue("key", "0");
  StartWatch(watched);
  ExpectEveryRevision(watched, PutValue("key", "1"));
  Task<Result<std::vector<KeyChange>>> changes;
  thread_->RunAndWait([&] { changes = stream_->ReadChanges(); });
  std::this_thread::sleep_until(expiration_time + 2s);

  // Through another client, so that only the watch's old connection could deliver the change.
  const std::filesystem::path valid =
      cluster_.GetNodeDirectory(members_[0]) / kEtcdFiles.credential;
  std::unique_ptr<MetadataStore> expired_store = std::move(store_);
  OpenStore({GetControllerFiles().authority, valid, valid});
  const Revision revision = PutValue("key", "2");
  thread_->RunAndWait([&] { store_ = std::move(expired_store); });
  EXPECT_FALSE(ReadRange({"", "z", 1}).ok());
  thread_->RunAndWait([&] {
    EXPECT_FALSE(changes.IsDone());
    changes = {};
  });
  IssueBundle(cluster_.nodes.back(), 1h);
  if (!HasFailure()) ExpectEveryRevision(watched, revision);
}

TEST_F(EtcdExpirationTest, RenewalOfAMemberCausesNoFailure) {
  const auto expiration_time = IssueBundle(members_[0], kShortLifetime);
  OpenStore(GetControllerFiles());
  PutValue("key", "0");
  IssueBundle(members_[0], 1h);
  std::this_thread::sleep_until(expiration_time + 1s);
  EXPECT_TRUE(Commit({.puts = {{"key", "1"}}}).ok());
}

TEST_F(EtcdStoreTest, TruncatedCredentialLeavesThePreviousOneInUse) {
  PutValue("a", "1");
  const std::filesystem::path path = GetControllerFiles().certificate;
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  // Each page of several keys takes a new connection.
  EXPECT_TRUE(ReadRange({"", "z", 9}).ok());
}

TEST_F(EtcdStoreTest, RefusesAMemberOfAnotherAuthority) {
  TlsFiles files = GetControllerFiles();
  files.authority.replace_filename(kClusterFiles.authority);
  OpenStore(files);
  EXPECT_THAT(std::string(ReadRange({"", "z", 1}).status().message()), HasSubstr("certificate"));
}

}  // namespace
}  // namespace cleat
