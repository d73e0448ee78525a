#include "store/replica/overflow_creation.h"

#include <utility>

#include "base/test_hooks.h"

namespace cleat {

Task<Result<std::shared_ptr<OverflowFile>>> CreateOverflowFile(
    ReplicaContext& context, const ReplicaMetadataWriter& metadata, std::vector<Record> records) {
  CLEAT_CO_RETURN_IF_ERROR(metadata.CheckUsable());
  CLEAT_COVER("store_wrote_overflow_file");
  std::string name = fmt::format("{}{:x}-{:x}{}", context.file_prefix, context.log.GetGeneration(),
                                 ++context.overflow_file_count, kOverflowFileSuffix);
  auto file =
      co_await OverflowFile::Create(context.images.disk, std::move(name), std::move(records));
  if (!file.ok() && !IsRetryableWriteError(file.status())) context.log.Fail(file.status());
  co_return file;
}

}  // namespace cleat
