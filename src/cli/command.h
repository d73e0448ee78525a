#pragma once

// A subcommand of `cleat` lives in its own file under src/cli and registers itself:
//
//   void DefineExample(Command cleat) {
//     Command command = cleat.AddSubcommand("example", "Show how to define a command");
//     auto& options = command.MakeOptions<ExampleOptions>();
//     command.AddOption("NAME", options.name, "Volume name").Require();
//     command.AddOption("--duration", options.duration, "How long to run");
//     command.SetAction([&options](const GlobalOptions& global) { return Run(global, options); });
//   }
//   const CommandRegistration kExampleRegistration(DefineExample);
//
// Only command.cc includes CLI11, which takes many seconds to compile and to lint.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace cleat {

// Options that every command accepts, at any position.
struct GlobalOptions {
  std::filesystem::path config;  // --config, for LoadClientConfig. May be empty.
  bool json = false;             // --json
};

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option Require() const;
  Option Exclude(Option other) const;
  // Names the value in --help, as in "--socket PATH".
  Option SetValueName(const std::string& name) const;
  // Valid in the command's action.
  bool IsPresent() const;

 private:
  CLI::Option* option_;
};

// A handle to a command. `name` is "--flag" for an option and "NAME" for a positional argument.
// The initial value of `target` is the default.
class Command {
 public:
  // An error is printed to stderr, and the process exits with status 1.
  using Action = std::function<Status(const GlobalOptions&)>;
  struct Program;

  Command(Program& program, CLI::App* app) : program_(&program), app_(app) {}

  Command AddSubcommand(const std::string& name, const std::string& description) const;
  void SetAction(Action action) const;
  // Adds a subcommand whose action receives `options`.
  template <typename T>
  Command AddSubcommand(const std::string& name, const std::string& description, const T& options,
                        Status (*action)(const GlobalOptions&, const T&)) const {
    const Command command = AddSubcommand(name, description);
    command.SetAction(
        [&options, action](const GlobalOptions& global) { return action(global, options); });
    return command;
  }

  // Returns a default-constructed T that outlives the action.
  template <typename T>
  T& MakeOptions() const {
    auto options = std::make_shared<T>();
    Retain(options);
    return *options;
  }

  // T is std::string, std::filesystem::path, std::vector<std::string>, uint32_t, uint64_t, double,
  // Duration, or bool (a flag without a value).
  template <typename T>
  Option AddOption(const std::string& name, T& target, const std::string& description) const;
  Option AddSizeOption(const std::string& name, uint64_t& target_bytes,
                       const std::string& description) const;
  // As AddOption, but refuses 0.
  Option AddTimeoutOption(const std::string& name, Duration& target,
                          const std::string& description) const;
  // `parse` receives the option's value. An error is a usage error, with exit status 2.
  Option AddParsedOption(const std::string& name, std::function<Status(const std::string&)> parse,
                         const std::string& description) const;

 private:
  void Retain(std::shared_ptr<void> object) const;

  Program* program_;
  CLI::App* app_;
};

struct CommandRegistration {
  explicit CommandRegistration(void (*define)(Command cleat)) noexcept;
};

std::string_view GetProgramVersion();

// Parses the arguments, runs the selected action and returns the exit status.
int RunCommandLine(int argument_count, char** arguments);

}  // namespace cleat
