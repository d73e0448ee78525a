#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/daemon/daemon_process.h"
#include "cli/log_sink.h"
#include "cli/monitoring/volume_monitor.h"
#include "client/client_thread.h"
#include "io/run_task.h"
#include "nbd/listening_socket.h"
#include "nbd/server.h"

namespace cleat {
namespace {

constexpr Duration kDrainTimeout = 5s;

struct NbdOptions {
  std::string volume_name;
  std::filesystem::path socket_path;
  std::string listen_address;
  std::string metrics_address;
  bool read_only = false;
  // Admits TCP clients without TLS support, and saves one encryption and one decryption of each
  // payload (journal/tls-cost.md). Off, because anyone who reaches the port can then use the
  // volume. Turn it on only if all hosts on the network are trusted.
  bool plaintext = false;
  TlsFiles tls;
  Duration open_timeout = kDefaultRequestTimeout;
  nbd::ServerOptions server;
};

// Returns null if NBD clients do not use TLS.
Result<std::shared_ptr<TlsContext>> LoadTls(const NbdOptions& options) {
  TlsFiles files = options.tls;
  const bool needs_tls = !options.listen_address.empty() && !options.plaintext;
  const bool has_files =
      !files.authority.empty() || !files.certificate.empty() || !files.private_key.empty();
  if (!needs_tls && !has_files) return nullptr;
  if (files.authority.empty() || files.certificate.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "TLS needs both --tls-authority and --tls-certificate; --listen needs TLS unless "
                  "--plaintext is given");
  }
  if (files.private_key.empty()) files.private_key = files.certificate;
  return TlsContext::Load(files);
}

Result<std::unique_ptr<nbd::ListeningSocket>> PrepareSocket(const NbdOptions& options) {
  if (!options.socket_path.empty()) return nbd::ListeningSocket::PrepareUnix(options.socket_path);
  if (!options.listen_address.empty()) {
    return nbd::ListeningSocket::PrepareTcp(options.listen_address);
  }
  return Status(StatusCode::kInvalidArgument, "either --socket or --listen is required");
}

Status ServeUntilTerminated(DaemonProcess& process, IoThread& thread, Volume& volume,
                            nbd::ListeningSocket& socket, const nbd::ServerOptions& options) {
  CLEAT_RETURN_IF_ERROR(socket.Listen());
  std::optional<nbd::Server> server;
  thread.RunAndWait([&] { server.emplace(thread, volume, socket.GetFd(), options); });
  spdlog::info("serving volume {} on {}", options.export_name, socket.GetAddress());
  process.ReportReady();
  Status status = process.WaitForTermination();
  RunTaskAndWait(thread, [&] { return server->Drain(kDrainTimeout); });
  thread.RunAndWait([&] { server.reset(); });
  return status;
}

Status RunNbd(const GlobalOptions& global, NbdOptions options) {
  if (options.server.max_connections == 0) {
    return {StatusCode::kInvalidArgument, "--max-connections is 0; expected at least 1"};
  }
  options.server.export_name = options.volume_name;
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  CLEAT_ASSIGN_OR_RETURN(options.server.tls, LoadTls(options));
  CLEAT_ASSIGN_OR_RETURN(const auto socket, PrepareSocket(options));
  CLEAT_ASSIGN_OR_RETURN(const auto client, ClientThread::Start(config));
  VolumeMonitor monitor(client->GetIoThread(),
                        {"nbd", options.volume_name, config.io.tls, options.server.tls});
  CLEAT_RETURN_IF_ERROR(monitor.Start(options.metrics_address));
  const AccessMode mode = options.read_only ? AccessMode::kReader : AccessMode::kWriter;
  CLEAT_ASSIGN_OR_RETURN(auto volume,
                         client->OpenVolume(options.volume_name, mode, options.open_timeout));
  volume = monitor.Attach(std::move(volume));
  options.server.check_credential = [&](uint64_t credential_id, Duration timeout) {
    return client->GetClient().CheckCredential(volume->GetId(), credential_id, timeout);
  };
  // Created only now, so that a signal interrupts the open. The I/O thread blocks all signals.
  DaemonProcess process;
  StartLogThread();
  IoThread& thread = client->GetIoThread();
  thread.RunAndWait([&] { options.server.cluster_id = client->GetClient().GetClusterId(); });
  Status status = ServeUntilTerminated(process, thread, *volume, *socket, options.server);
  thread.RunAndWait([&] { volume.reset(); });
  return status;
}

void DefineNbd(Command cleat) {
  const Command command = cleat.AddSubcommand("nbd", "Serve a volume over NBD, in the foreground");
  auto& options = command.MakeOptions<NbdOptions>();
  command.AddOption("NAME", options.volume_name, "Volume name").Require();
  const Option socket =
      command.AddOption("--socket", options.socket_path, "Listen on this Unix socket (mode 0600)");
  command.AddOption("--listen", options.listen_address, "Listen on this TCP address")
      .SetValueName("HOST:PORT")
      .Exclude(socket);
  command.AddOption("--read-only", options.read_only, "Open as a reader, and fence no writer");
  const Option plaintext = command.AddOption(
      "--plaintext", options.plaintext, "Serve TCP clients without encryption or authentication");
  command
      .AddOption("--tls-authority", options.tls.authority,
                 "Certificate of the authority that issues the NBD clients' credentials")
      .Exclude(plaintext);
  command.AddOption("--tls-certificate", options.tls.certificate, "Certificate for NBD clients")
      .Exclude(plaintext);
  command
      .AddOption("--tls-private-key", options.tls.private_key,
                 "Its private key, if that is a separate file")
      .Exclude(plaintext);
  command.AddTimeoutOption("--open-timeout", options.open_timeout, "Limit for opening the volume");
  command.AddTimeoutOption("--handshake-timeout", options.server.handshake_timeout,
                           "Limit for a client's handshake");
  command.AddOption("--max-connections", options.server.max_connections, "Connection limit");
  VolumeMonitor::AddOption(command, options.metrics_address);
  command.SetAction([&options](const GlobalOptions& global) { return RunNbd(global, options); });
}

const CommandRegistration kRegistration(DefineNbd);

}  // namespace
}  // namespace cleat
