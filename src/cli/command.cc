#include "cli/command.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <google/protobuf/stubs/common.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <set>

#include "base/parse.h"
#include "cli/log_sink.h"

namespace cleat {

struct Command::Program {
  CLI::App app{"Cleat: replicated block storage for databases", "cleat"};
  std::vector<std::shared_ptr<void>> retained_objects;
  Action selected_action;
};

namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

std::vector<void (*)(Command)>& GetDefinitions() {
  static std::vector<void (*)(Command)> definitions;
  return definitions;
}

// CLI11's own conversion accepts "-1" and octal for unsigned types.
template <typename T>
Result<T> ParseNumber(std::string_view text) {
  T value{};
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, value);
  if (parsed.ec == std::errc() && parsed.ptr == end && std::isfinite(value)) return value;
  if constexpr (std::is_integral_v<T>) {
    return Status(StatusCode::kInvalidArgument, "'{}' is not an integer from 0 to {}", text,
                  std::numeric_limits<T>::max());
  }
  return Status(StatusCode::kInvalidArgument, "'{}' is not a number", text);
}

Result<Duration> ParseTimeout(const std::string& text) {
  CLEAT_ASSIGN_OR_RETURN(const Duration timeout, ParseDuration(text));
  if (timeout > 0s) return timeout;
  return Status(StatusCode::kInvalidArgument, "a timeout must be above 0");
}

Result<std::filesystem::path> ParsePath(const std::string& text) {
  if (text.empty()) return Status(StatusCode::kInvalidArgument, "the path is empty");
  return std::filesystem::path(text);
}

// Text goes into protocol buffers and TOML files, which must be UTF-8.
Result<std::string> ParseText(const std::string& text) {
  if (google::protobuf::internal::IsStructurallyValidUTF8(text)) return text;
  return Status(StatusCode::kInvalidArgument, "'{}' is not valid UTF-8", absl::CHexEscape(text));
}

template <typename T, typename Parser>
auto MakeAssigner(T& target, Parser parse) {
  return [&target, parse](const std::string& text) -> Status {
    CLEAT_ASSIGN_OR_RETURN(target, parse(text));
    return {};
  };
}

std::string AppendDefault(const std::string& description, const std::string& value) {
  if (value.empty() || value == "0") return description;
  return fmt::format("{} (default {})", description, value);
}

// Otherwise a data file or a socket would get a closed descriptor's number, and so the log or a
// report. Writes to a closed stdout must still fail.
bool ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    const int flags = descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY;
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", flags) != descriptor) return false;
  }
  return true;
}

void ConfigureLogging() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("cleat", CreateLogSink()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

// Returns the error, and the --help of the innermost command that the arguments selected.
std::string DescribeUsageError(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* app = &root;
  std::string name = root.get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    name += " " + app->get_name();
  }
  std::string message = error.what();
  std::set<std::string> choices;
  for (const CLI::App* choice : app->get_subcommands(nullptr)) choices.insert(choice->get_name());
  const std::vector<std::string> extras = root.remaining(/*recurse=*/true);
  if (!choices.empty() && !extras.empty() && !extras.front().starts_with('-')) {
    message = fmt::format("unknown command '{}': expected one of {}", extras.front(),
                          fmt::join(choices, ", "));
  }
  return fmt::format("{}\nRun '{} --help' for usage.", message, name);
}

}  // namespace

Option Option::Require() const { return Option(option_->required()); }
Option Option::Exclude(Option other) const { return Option(option_->excludes(other.option_)); }
Option Option::SetValueName(const std::string& name) const {
  return Option(option_->type_name(name));
}
bool Option::IsPresent() const { return option_->count() > 0; }

Command Command::AddSubcommand(const std::string& name, const std::string& description) const {
  return {*program_, app_->add_subcommand(name, description)};
}

void Command::SetAction(Action action) const {
  app_->callback(
      [program = program_, action = std::move(action)] { program->selected_action = action; });
}

template <typename T>
Option Command::AddOption(const std::string& name, T& target,
                          const std::string& description) const {
  if constexpr (std::is_same_v<T, bool>) {
    return Option(app_->add_flag(name, target, description));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return AddParsedOption(name, MakeAssigner(target, ParseDuration),
                           AppendDefault(description, FormatDuration(target)))
        .SetValueName("DURATION");
  } else if constexpr (std::is_arithmetic_v<T>) {
    return AddParsedOption(name, MakeAssigner(target, ParseNumber<T>),
                           AppendDefault(description, fmt::to_string(target)))
        .SetValueName("N");
  } else if constexpr (std::is_same_v<T, std::filesystem::path>) {
    return AddParsedOption(name, MakeAssigner(target, ParsePath),
                           AppendDefault(description, target))
        .SetValueName("PATH");
  } else if constexpr (std::is_same_v<T, std::string>) {
    return AddParsedOption(name, MakeAssigner(target, ParseText),
                           AppendDefault(description, target));
  } else {
    return Option(app_->add_option(name, target, description)->delimiter(','));
  }
}

using Text = const std::string&;
template Option Command::AddOption(Text, bool&, Text) const;
template Option Command::AddOption(Text, uint32_t&, Text) const;
template Option Command::AddOption(Text, uint64_t&, Text) const;
template Option Command::AddOption(Text, double&, Text) const;
template Option Command::AddOption(Text, Duration&, Text) const;
template Option Command::AddOption(Text, std::string&, Text) const;
template Option Command::AddOption(Text, std::filesystem::path&, Text) const;
template Option Command::AddOption(Text, std::vector<std::string>&, Text) const;

Option Command::AddSizeOption(const std::string& name, uint64_t& target_bytes,
                              const std::string& description) const {
  const auto parse = [name, &target_bytes](const std::string& text) -> Status {
    CLEAT_ASSIGN_OR_RETURN(target_bytes, ParseSize(text));
    if (text.find_first_of("KMGTP") == text.size() - 2 && target_bytes > 0) {
      fmt::print(stderr, "{} {} means {} ({} bytes)\n", name, text, FormatSize(target_bytes),
                 target_bytes);
    }
    return {};
  };
  return AddParsedOption(name, parse, AppendDefault(description, FormatSize(target_bytes)))
      .SetValueName("SIZE");
}

Option Command::AddTimeoutOption(const std::string& name, Duration& target,
                                 const std::string& description) const {
  return AddParsedOption(name, MakeAssigner(target, ParseTimeout),
                         AppendDefault(description, FormatDuration(target)))
      .SetValueName("DURATION");
}

Option Command::AddParsedOption(const std::string& name,
                                std::function<Status(const std::string&)> parse,
                                const std::string& description) const {
  const auto parse_or_throw = [name, parse = std::move(parse)](const std::string& text) {
    const Status status = parse(text);
    if (!status.ok()) throw CLI::ValidationError(name, std::string(status.message()));
  };
  return Option(app_->add_option_function<std::string>(name, parse_or_throw, description));
}

void Command::Retain(std::shared_ptr<void> object) const {
  program_->retained_objects.push_back(std::move(object));
}

CommandRegistration::CommandRegistration(void (*define)(Command)) noexcept {
  GetDefinitions().push_back(define);
}

std::string_view GetProgramVersion() { return CLEAT_VERSION; }

int RunCommandLine(int argument_count, char** arguments) {
  if (!ReserveStandardDescriptors()) return kFailureExitStatus;
  std::signal(SIGPIPE, SIG_IGN);
  ConfigureLogging();
  Command::Program program;
  // Subcommands inherit these three settings.
  program.app.fallthrough()->require_subcommand(0, 1);
  program.app.footer("Every command accepts --config FILE, and --json if it prints a report.");
  program.app.set_version_flag("--version", "cleat " CLEAT_VERSION);
  const Command root(program, &program.app);
  GlobalOptions global;
  root.AddOption("--config", global.config, "Configuration file (default $CLEAT_CONFIG)");
  root.AddOption("--json", global.json, "Print reports as JSON");
  for (const auto define : GetDefinitions()) define(root);

  try {
    program.app.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return program.app.exit(request);
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "cleat: {}\n", DescribeUsageError(program.app, error));
    return kUsageExitStatus;
  }
  if (!program.selected_action) {
    fmt::print(stderr, "cleat: a subcommand is required\n{}", program.app.help());
    return kUsageExitStatus;
  }
  Status status = program.selected_action(global);
  if ((fflush(stdout) != 0 || ferror(stdout)) && status.ok())
    status = Status::FromErrno(errno, "cannot write output");
  if (!status.ok()) WriteLogText(fmt::format("cleat: {}\n", status));
  DrainLog();
  return status.ok() ? 0 : kFailureExitStatus;
}

}  // namespace cleat
