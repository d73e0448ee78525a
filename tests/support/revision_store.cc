#include "support/revision_store.h"

#include <algorithm>
#include <set>

namespace cleat {
namespace {

void CheckTransaction(const Transaction& transaction) {
  CLEAT_CHECK(transaction.comparisons.size() <= kMaxTransactionOperations);
  CLEAT_CHECK(transaction.puts.size() + transaction.deletions.size() <= kMaxTransactionOperations);
  std::set<std::string_view> keys;
  size_t total_bytes = 0;
  for (const Put& put : transaction.puts) {
    total_bytes += put.key.size() + put.value.size();
    CLEAT_CHECK(keys.insert(put.key).second);
    for (const DeleteRange& range : transaction.deletions) {
      CLEAT_CHECK(put.key < range.begin || put.key >= range.end);
    }
  }
  CLEAT_CHECK(total_bytes <= kMaxTransactionBytes);
}

Status MakeCompactedError(Revision revision) {
  return {StatusCode::kOutOfRange, "revision {} was compacted", revision};
}

}  // namespace

Result<RangePage> RevisionStore::ReadRange(const RangeRequest& request) const {
  CLEAT_CHECK(request.begin < request.end && request.limit > 0);
  const Revision revision = request.revision == 0 ? revision_ : request.revision;
  if (revision < compacted_revision_) return MakeCompactedError(revision);
  if (revision > revision_) {
    return Status(StatusCode::kOutOfRange, "revision {} is in the future", revision);
  }
  RangePage page = {.revision = revision_};
  for (auto entry = versions_.lower_bound(request.begin);
       entry != versions_.end() && entry->first < request.end && !page.has_more; ++entry) {
    const auto next = std::ranges::upper_bound(entry->second, revision, {}, &Version::revision);
    if (next == entry->second.begin() || !std::prev(next)->value) continue;
    page.has_more = page.entries.size() == request.limit;
    if (!page.has_more) {
      page.entries.push_back({entry->first, *std::prev(next)->value, std::prev(next)->revision});
    }
  }
  return page;
}

bool RevisionStore::MatchesComparisons(const Transaction& transaction) const {
  return std::ranges::all_of(transaction.comparisons, [&](const Comparison& comparison) {
    const auto entry = versions_.find(comparison.key);
    const bool exists = entry != versions_.end() && entry->second.back().value;
    const Revision revision = exists ? entry->second.back().revision : 0;
    return comparison.allows_later ? revision >= comparison.mod_revision
                                   : revision == comparison.mod_revision;
  });
}

void RevisionStore::Apply(const Transaction& transaction) {
  CheckTransaction(transaction);
  for (const DeleteRange& range : transaction.deletions) {
    for (auto entry = versions_.lower_bound(range.begin);
         entry != versions_.end() && entry->first < range.end; ++entry) {
      if (entry->second.back().value) AddVersion(entry->first, std::nullopt, 0);
    }
  }
  for (const Put& put : transaction.puts) AddVersion(put.key, put.value, put.session);
  FinishRevision();
}

void RevisionStore::DeleteSessionKeys(SessionId session) {
  for (const auto& [key, versions] : versions_) {
    if (versions.back().session == session) AddVersion(key, std::nullopt, 0);
  }
  FinishRevision();
}

Result<std::vector<KeyChange>> RevisionStore::ListChanges(Revision after) const {
  if (after < compacted_revision_) return MakeCompactedError(after);
  return std::vector(std::ranges::upper_bound(changes_, after, {}, &KeyChange::revision),
                     changes_.end());
}

void RevisionStore::Compact(Revision revision) {
  compacted_revision_ = std::clamp(revision, compacted_revision_, revision_);
}

void RevisionStore::AddVersion(const std::string& key, std::optional<std::string> value,
                               SessionId session) {
  changes_.push_back({key, value, revision_ + 1});
  versions_[key].push_back({revision_ + 1, std::move(value), session});
}

void RevisionStore::FinishRevision() {
  if (!changes_.empty()) revision_ = changes_.back().revision;
}

}  // namespace cleat
