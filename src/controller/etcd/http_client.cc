#include "controller/etcd/http_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "base/thread.h"
#include "io/net/name_resolver.h"
#include "io/tls/openssl_support.h"
#include "io/tls/tls_file_cache.h"

namespace cleat {
namespace {

// An exchange fails if its consumer falls this far behind.
constexpr size_t kMaxBufferedBytes = 256 * kMiB;
constexpr long kMaxIdleConnectionCount = 64;
constexpr long kGrpcReceiveBufferBytes = 512 * kKiB;
constexpr int kIdlePollTimeoutMs = 1000;  // Also the precision of an expiration.
constexpr int kLookupPollTimeoutMs = 2;

struct Transfer {
  ~Transfer() { curl_slist_free_all(resolved_addresses); }

  std::string address;
  std::string url;
  std::string request_body;
  bool is_grpc = false;
  std::atomic<bool> is_cancelled = false;

  // Worker thread only.
  CURL* handle = nullptr;
  curl_slist* resolved_addresses = nullptr;
  ConnectionReuse reuse = ConnectionReuse::kAllowed;
  std::optional<HttpCertificates> certificates;
  std::array<char, CURL_ERROR_SIZE> error_message{};
  bool has_progress = false;
  int grpc_code = 0;
  std::string grpc_message;

  std::mutex mutex;
  HttpProgress progress;  // Guarded by `mutex`.
};

size_t AppendResponseBytes(char* data, size_t /*item_size*/, size_t size, void* context) {
  auto& transfer = *static_cast<Transfer*>(context);
  const std::lock_guard lock(transfer.mutex);
  if (transfer.progress.body.size() > kMaxBufferedBytes) return 0;
  transfer.progress.body.append(data, size);
  transfer.has_progress = true;
  return size;
}

// libcurl passes trailers to this too.
size_t ReadGrpcHeader(char* data, size_t /*item_size*/, size_t size, void* context) {
  auto& transfer = *static_cast<Transfer*>(context);
  absl::string_view line = absl::StripTrailingAsciiWhitespace({data, size});
  if (absl::ConsumePrefix(&line, "grpc-message: ")) {
    transfer.grpc_message = std::string(line);
  } else if (absl::ConsumePrefix(&line, "grpc-status: ")) {
    if (!absl::SimpleAtoi(line, &transfer.grpc_code)) return 0;
  }
  return size;
}

// Returns nothing for a plaintext connection.
std::optional<HttpCertificates> GetCertificates(CURL* handle) {
  const curl_tlssessioninfo* session = nullptr;
  CLEAT_CHECK(curl_easy_getinfo(handle, CURLINFO_TLS_SSL_PTR, &session) == CURLE_OK);
  if (session->internals == nullptr) return std::nullopt;
  CLEAT_CHECK(session->backend == CURLSSLBACKEND_OPENSSL);
  const auto& ssl = *static_cast<const SSL*>(session->internals);
  return HttpCertificates{GetPeerExpiration(ssl), GetExpirationTime(*SSL_get_certificate(&ssl))};
}

bool HasExpiredCertificate(const Transfer& transfer) {
  const std::optional<HttpCertificates>& certificates = transfer.certificates;
  return certificates &&
         GetTimeUntilExpired(std::min(certificates->server_expiration.GetEarliestTime(),
                                      certificates->client_expiration_time)) <= 0s;
}

// Whether an ended transfer was refused an old connection, and a new one may succeed.
bool CanUseRenewedCertificate(Transfer& transfer) {
  const std::lock_guard lock(transfer.mutex);
  return !transfer.progress.was_sent && transfer.reuse == ConnectionReuse::kAllowed &&
         HasExpiredCertificate(transfer);
}

// Returns an entry of CURLOPT_RESOLVE, which is HOST:PORT:IP[,IP]...
std::string FormatResolution(std::string address, const std::vector<SocketAddress>& resolved) {
  for (char separator = ':'; const SocketAddress& element : resolved) {
    const std::string text = FormatAddress(element);
    address += std::exchange(separator, ',') + text.substr(0, text.rfind(':'));
  }
  return address;
}

// A refusal closes the connection. libcurl repeats a request if a reused connection closes before
// the response. The server may have executed the first one, so the second is refused here.
int CheckBeforeRequest(void* context, char* /*server_ip*/, char* /*local_ip*/, int /*server_port*/,
                       int /*local_port*/) {
  auto& transfer = *static_cast<Transfer*>(context);
  const std::lock_guard lock(transfer.mutex);
  if (transfer.progress.was_sent) return CURL_PREREQFUNC_ABORT;
  transfer.certificates = GetCertificates(transfer.handle);
  if (HasExpiredCertificate(transfer)) return CURL_PREREQFUNC_ABORT;
  transfer.progress.was_sent = true;
  transfer.progress.certificates = transfer.certificates;
  return CURL_PREREQFUNC_OK;
}

Status GetTransferResult(const Transfer& transfer, CURLcode code) {
  if (code == CURLE_OK) return {};
  if (HasExpiredCertificate(transfer)) {
    return {StatusCode::kUnavailable, "a certificate of the connection to etcd has expired"};
  }
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    return {StatusCode::kUnavailable, "the connection closed before the response"};
  }
  const char* detail = transfer.error_message.data();
  return {StatusCode::kUnavailable, "{}", *detail != '\0' ? detail : curl_easy_strerror(code)};
}

template <typename T>
void SetOption(CURL* handle, CURLoption option, T value) {
  CLEAT_CHECK(curl_easy_setopt(handle, option, value) == CURLE_OK);
}

void SetBlobOption(CURL* handle, CURLoption option, const std::string& contents) {
  curl_blob blob = {const_cast<char*>(contents.data()), contents.size(), CURL_BLOB_COPY};
  SetOption(handle, option, &blob);
}

void ConfigureTls(CURL* handle, const TlsFileContents& tls) {
  SetOption(handle, CURLOPT_SSLVERSION, static_cast<long>(CURL_SSLVERSION_TLSv1_3));
  SetBlobOption(handle, CURLOPT_CAINFO_BLOB, tls.authority);
  // Do not trust the system's authorities.
  SetOption(handle, CURLOPT_CAINFO, nullptr);
  SetOption(handle, CURLOPT_CAPATH, nullptr);
  SetBlobOption(handle, CURLOPT_SSLCERT_BLOB, tls.certificate);
  SetBlobOption(handle, CURLOPT_SSLKEY_BLOB, tls.private_key);
  // Each new connection uses the current contents, so that the files can be rotated.
  SetOption(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  SetOption(handle, CURLOPT_SSL_SESSIONID_CACHE, 0L);
}

void ConfigureGrpc(CURL* handle, Transfer& transfer, curl_slist* headers) {
  SetOption(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE));
  SetOption(handle, CURLOPT_HTTPHEADER, headers);
  SetOption(handle, CURLOPT_HEADERFUNCTION, ReadGrpcHeader);
  SetOption(handle, CURLOPT_HEADERDATA, &transfer);
  SetOption(handle, CURLOPT_BUFFERSIZE, kGrpcReceiveBufferBytes);
}

class CurlExchange final : public HttpExchange {
 public:
  CurlExchange(CURLM* multi, std::shared_ptr<Transfer> transfer)
      : multi_(multi), transfer_(std::move(transfer)) {}
  ~CurlExchange() override {
    transfer_->is_cancelled = true;
    if (!TakeProgress().result) curl_multi_wakeup(multi_);
  }

  HttpProgress TakeProgress() final {
    const std::lock_guard lock(transfer_->mutex);
    HttpProgress& progress = transfer_->progress;
    return {std::exchange(progress.body, {}), progress.result, progress.was_sent,
            progress.certificates};
  }

 private:
  CURLM* multi_;
  std::shared_ptr<Transfer> transfer_;
};

class CurlClient final : public HttpClient {
 public:
  CurlClient(Executor& executor, std::optional<TlsFiles> tls, Callback<> on_progress)
      : executor_(executor),
        tls_(std::move(tls)),
        on_progress_(std::make_shared<Callback<>>(std::move(on_progress))),
        weak_on_progress_(on_progress_) {
    CLEAT_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
    multi_ = curl_multi_init();
    CLEAT_CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
    // With the last header, a member without a leader refuses requests and ends its watches.
    for (const char* header :
         {"Content-Type: application/json", "Expect:", "Grpc-Metadata-Hasleader: true"}) {
      headers_ = curl_slist_append(headers_, header);
    }
    for (const char* header :
         {"Content-Type: application/grpc", "TE: trailers", "Hasleader: true"}) {
      grpc_headers_ = curl_slist_append(grpc_headers_, header);
    }
  }

  Status StartWorker() {
    CLEAT_ASSIGN_OR_RETURN(worker_, StartThread([this] { RunWorker(); }));
    return {};
  }

  ~CurlClient() override {
    is_stopping_ = true;
    curl_multi_wakeup(multi_);
    if (worker_.joinable()) worker_.join();
    for (const auto& [handle, transfer] : active_) CloseHandle(handle);
    curl_multi_cleanup(multi_);
    curl_slist_free_all(headers_);
    curl_slist_free_all(grpc_headers_);
    curl_global_cleanup();
  }

  std::unique_ptr<HttpExchange> Post(const std::string& address, std::string_view path,
                                     std::string body, ConnectionReuse reuse) override {
    auto transfer = std::make_shared<Transfer>();
    transfer->address = address;
    transfer->url = fmt::format("{}://{}{}", tls_ ? "https" : "http", address, path);
    transfer->request_body = std::move(body);
    transfer->is_grpc = path.starts_with(kGrpcPathPrefix);
    // libcurl would otherwise send a gRPC call on an idle HTTP/1.1 connection.
    transfer->reuse = transfer->is_grpc ? ConnectionReuse::kForbidden : reuse;
    {
      const std::lock_guard lock(mutex_);
      submitted_.push_back(transfer);
    }
    curl_multi_wakeup(multi_);
    return std::make_unique<CurlExchange>(multi_, std::move(transfer));
  }

 private:
  void RunWorker() {
    pthread_setname_np(pthread_self(), "etcd-http");
    while (!is_stopping_) {
      for (auto& transfer : TakeSubmitted()) waiting_.push_back(std::move(transfer));
      std::erase_if(waiting_, [this](const auto& transfer) {
        return transfer->is_cancelled || StartIfResolved(transfer);
      });
      std::erase_if(active_, [this](const auto& entry) { return CloseIfObsolete(*entry.second); });
      int running_count = 0;
      CLEAT_CHECK(curl_multi_perform(multi_, &running_count) == CURLM_OK);
      CollectProgress();
      if (std::exchange(has_progress_, false)) {
        executor_.Post([weak = weak_on_progress_] {
          if (const auto callback = weak.lock()) (*callback)();
        });
      }
      const int timeout_ms = waiting_.empty() ? kIdlePollTimeoutMs : kLookupPollTimeoutMs;
      CLEAT_CHECK(curl_multi_poll(multi_, nullptr, 0, timeout_ms, nullptr) == CURLM_OK);
    }
  }

  std::vector<std::shared_ptr<Transfer>> TakeSubmitted() {
    const std::lock_guard lock(mutex_);
    return std::exchange(submitted_, {});
  }

  // libcurl must resolve no name itself: removing a handle waits for its lookup, and a new
  // connection would wait for one whenever libcurl's cache entry has expired.
  bool StartIfResolved(const std::shared_ptr<Transfer>& transfer) {
    const auto resolved = resolver_.PollAddresses(transfer->address);
    if (!resolved) return false;
    if (!resolved->ok()) {
      PublishResult(*transfer, {StatusCode::kUnavailable, "{}", resolved->status()});
      return true;
    }
    // CURLOPT_RESOLVE has no syntax for an IPv6 literal as the host, which needs no lookup.
    if (!transfer->address.starts_with('[') && transfer->resolved_addresses == nullptr) {
      transfer->resolved_addresses =
          curl_slist_append(nullptr, FormatResolution(transfer->address, **resolved).c_str());
    }
    StartTransfer(transfer);
    return true;
  }

  void StartTransfer(std::shared_ptr<Transfer> transfer) {
    const Result<const TlsFileContents*> tls = tls_ ? tls_->GetContents() : nullptr;
    if (!tls.ok()) return PublishResult(*transfer, {StatusCode::kUnavailable, "{}", tls.status()});
    CURL* handle = transfer->handle = curl_easy_init();
    CLEAT_CHECK(handle != nullptr);
    SetOption(handle, CURLOPT_RESOLVE, transfer->resolved_addresses);
    if (transfer->reuse == ConnectionReuse::kForbidden) {
      SetOption(handle, CURLOPT_FRESH_CONNECT, 1L);
      SetOption(handle, CURLOPT_FORBID_REUSE, 1L);
    }
    SetOption(handle, CURLOPT_URL, transfer->url.c_str());
    SetOption(handle, CURLOPT_PROXY, "");  // Ignore https_proxy and related variables.
    SetOption(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    SetOption(handle, CURLOPT_NOSIGNAL, 1L);
    SetOption(handle, CURLOPT_TCP_KEEPALIVE, 1L);
    SetOption(handle, CURLOPT_HTTPHEADER, headers_);
    SetOption(handle, CURLOPT_POSTFIELDS, transfer->request_body.c_str());
    SetOption(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(transfer->request_body.size()));
    SetOption(handle, CURLOPT_ERRORBUFFER, transfer->error_message.data());
    SetOption(handle, CURLOPT_WRITEFUNCTION, AppendResponseBytes);
    SetOption(handle, CURLOPT_WRITEDATA, transfer.get());
    SetOption(handle, CURLOPT_PREREQFUNCTION, CheckBeforeRequest);
    SetOption(handle, CURLOPT_PREREQDATA, transfer.get());
    if (*tls != nullptr) ConfigureTls(handle, **tls);
    if (transfer->is_grpc) ConfigureGrpc(handle, *transfer, grpc_headers_);
    CLEAT_CHECK(curl_multi_add_handle(multi_, handle) == CURLM_OK);
    active_[handle] = std::move(transfer);
  }

  bool CloseIfObsolete(Transfer& transfer) {
    if (!transfer.is_cancelled && !HasExpiredCertificate(transfer)) return false;
    CloseHandle(transfer.handle);
    if (!transfer.is_cancelled)
      PublishResult(transfer, GetTransferResult(transfer, CURLE_ABORTED_BY_CALLBACK));
    return true;
  }

  void CollectProgress() {
    int remaining_count = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi_, &remaining_count)) {
      const auto entry = active_.extract(message->easy_handle);
      Transfer& transfer = *entry.mapped();
      const Status result = GetTransferResult(transfer, message->data.result);
      CloseHandle(entry.key());
      if (CanUseRenewedCertificate(transfer)) {
        transfer.reuse = ConnectionReuse::kForbidden;
        transfer.certificates.reset();
        waiting_.push_back(entry.mapped());
      } else {
        PublishResult(transfer, result);
      }
    }
    for (const auto& [handle, transfer] : active_) {
      has_progress_ |= std::exchange(transfer->has_progress, false);
    }
  }

  void PublishResult(Transfer& transfer, const Status& result) {
    const std::lock_guard lock(transfer.mutex);
    transfer.progress.result = result;
    if (transfer.grpc_code != 0) {
      const nlohmann::json error = {{"code", transfer.grpc_code},
                                    {"message", transfer.grpc_message}};
      transfer.progress.body = error.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
    }
    has_progress_ = true;
  }

  void CloseHandle(CURL* handle) {
    curl_multi_remove_handle(multi_, handle);
    curl_easy_cleanup(handle);
  }

  Executor& executor_;
  std::optional<TlsFileCache> tls_;  // Only the worker thread calls it.
  const std::shared_ptr<Callback<>> on_progress_;
  const std::weak_ptr<Callback<>> weak_on_progress_;
  CURLM* multi_ = nullptr;
  curl_slist* headers_ = nullptr;
  curl_slist* grpc_headers_ = nullptr;

  // Worker thread only.
  NameResolver resolver_;
  std::vector<std::shared_ptr<Transfer>> waiting_;  // For the first lookup of their host names.
  std::map<CURL*, std::shared_ptr<Transfer>> active_;
  bool has_progress_ = false;  // Since the last notification.

  std::mutex mutex_;
  std::vector<std::shared_ptr<Transfer>> submitted_;  // Guarded by `mutex_`.
  std::atomic<bool> is_stopping_ = false;
  std::thread worker_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::Start(Executor& executor,
                                                      std::optional<TlsFiles> tls,
                                                      Callback<> on_progress) {
  auto client = std::make_unique<CurlClient>(executor, std::move(tls), std::move(on_progress));
  CLEAT_RETURN_IF_ERROR(client->StartWorker());
  return client;
}

}  // namespace cleat
