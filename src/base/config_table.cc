#include "base/config_table.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <set>

#include "base/files.h"
#include "base/parse.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxFileBytes = 16 * kMiB;
// Bounds the depth of dotted keys, over which toml++ recurses without a limit.
constexpr ptrdiff_t kMaxDotCount = 4096;
constexpr uint32_t kFormatVersion = 1;

struct Document {
  std::filesystem::path path;
  toml::table root;
  toml::table empty_table;
  std::set<const toml::node*> known_nodes;
  std::set<const toml::node*> opened_tables;
  Status first_error;

  // `node` is null if the key is absent.
  Status MakeError(const toml::node* node, std::string_view key, std::string_view cause) const {
    const std::string line = node ? fmt::format(":{}", node->source().begin.line) : "";
    return {StatusCode::kInvalidArgument, "{}{}: {}: {}", path.string(), line, key, cause};
  }

  Status FindUnknownKey(const toml::node& parent, const std::string& prefix) const {
    if (const toml::array* elements = parent.as_array()) {
      for (const toml::node& element : *elements) {
        CLEAT_RETURN_IF_ERROR(FindUnknownKey(element, prefix));
      }
    }
    if (!opened_tables.contains(&parent)) return {};
    for (const auto& [key, node] : *parent.as_table()) {
      const std::string name = prefix + std::string(key.str());
      if (!known_nodes.contains(&node)) return MakeError(&node, name, "unknown key");
      CLEAT_RETURN_IF_ERROR(FindUnknownKey(node, name + "."));
    }
    return {};
  }
};

Result<std::filesystem::path> ResolveRelativeToFile(const std::filesystem::path& file,
                                                    const std::string& text) {
  if (text.empty()) return Status(StatusCode::kInvalidArgument, "the path is empty");
  std::error_code error;
  auto path = std::filesystem::absolute(file.parent_path() / text, error);
  if (error) return Status::FromErrno(error.value(), "cannot get the working directory");
  return path;
}

}  // namespace

struct ConfigTable::Scope {
  std::shared_ptr<Document> document;
  const toml::table* table;
  std::string prefix;

  void Reject(std::string_view key, std::string_view cause) const {
    if (!document->first_error.ok()) return;
    document->first_error = document->MakeError(table->get(key), prefix + std::string(key), cause);
  }

  // Returns null if `key` is absent, or if `is_expected` rejects its value.
  template <typename Predicate>
  const toml::node* Find(std::string_view key, std::string_view expected,
                         Predicate is_expected) const {
    const toml::node* node = table->get(key);
    if (node == nullptr) return nullptr;
    document->known_nodes.insert(node);
    if (std::invoke(is_expected, *node)) return node;
    Reject(key, fmt::format("expected {}{}", expected, node->is_string() ? ", not a string" : ""));
    return nullptr;
  }

  template <typename T>
  void ReadUnsigned(std::string_view key, T& value) const {
    constexpr int64_t kMax =
        std::min<uint64_t>(std::numeric_limits<T>::max(), std::numeric_limits<int64_t>::max());
    const auto is_in_range = [](const toml::node& node) {
      const int64_t number = node.value_exact<int64_t>().value_or(-1);
      return number >= 0 && number <= kMax;
    };
    if (const auto* node = Find(key, fmt::format("an integer from 0 to {}", kMax), is_in_range)) {
      value = static_cast<T>(node->as_integer()->get());
    }
  }

  template <typename T, typename Parser>
  void ReadString(std::string_view key, std::string_view expected, T& value, Parser parse) const {
    const toml::node* node = Find(key, expected, &toml::node::is_string);
    if (node == nullptr) return;
    const std::string& text = node->as_string()->get();
    if (text.find('\0') != std::string::npos) return Reject(key, "contains a NUL character");
    const Result<T> parsed = parse(text);
    if (!parsed.ok()) return Reject(key, parsed.status().message());
    value = *parsed;
  }

  ConfigTable OpenTable(std::string_view key, const toml::table& child) const {
    document->opened_tables.insert(&child);
    return ConfigTable(
        std::make_shared<Scope>(Scope{document, &child, fmt::format("{}{}.", prefix, key)}));
  }
};

Result<ConfigTable> ConfigTable::Load(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path, kMaxFileBytes));
  return Parse(text, path);
}

Result<ConfigTable> ConfigTable::Parse(std::string_view text, const std::filesystem::path& path) {
  if (std::ranges::count(text, '.') > kMaxDotCount) {
    return Status(StatusCode::kInvalidArgument, "{}: the file has more than {} dots", path.string(),
                  kMaxDotCount);
  }
  auto document = std::make_shared<Document>();
  document->path = path;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Status(StatusCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path.string(),
                  error.source().begin.line, error.description());
  }
  document->opened_tables.insert(&document->root);
  ConfigTable table(std::make_shared<Scope>(Scope{document, &document->root, ""}));
  uint32_t version = kFormatVersion;
  table.Read("version", version);
  if (version != kFormatVersion) {
    table.Reject("version", fmt::format("unsupported version {}; this release reads version {}",
                                        version, kFormatVersion));
  }
  CLEAT_RETURN_IF_ERROR(document->first_error);
  return table;
}

void ConfigTable::Read(std::string_view key, bool& value) const {
  if (const auto* node = scope_->Find(key, "true or false", &toml::node::is_boolean)) {
    value = node->as_boolean()->get();
  }
}

void ConfigTable::Read(std::string_view key, uint32_t& value) const {
  scope_->ReadUnsigned(key, value);
}

void ConfigTable::Read(std::string_view key, uint64_t& value) const {
  scope_->ReadUnsigned(key, value);
}

void ConfigTable::Read(std::string_view key, double& value) const {
  const auto is_finite = [](const toml::node& node) {
    return node.is_number() && std::isfinite(node.value_or(HUGE_VAL));
  };
  if (const auto* node = scope_->Find(key, "a number", is_finite)) value = node->value_or(0.0);
}

void ConfigTable::Read(std::string_view key, std::string& value) const {
  scope_->ReadString(key, "a string", value, std::identity());
}

void ConfigTable::Read(std::string_view key, std::vector<std::string>& value) const {
  const auto is_string_array = [](const toml::node& node) {
    return node.is_array() && std::ranges::all_of(*node.as_array(), &toml::node::is_string);
  };
  const toml::node* node = scope_->Find(key, "an array of strings", is_string_array);
  if (node == nullptr) return;
  value.clear();
  for (const toml::node& element : *node->as_array()) value.push_back(element.as_string()->get());
}

void ConfigTable::Read(std::string_view key, Duration& value) const {
  scope_->ReadString(key, "a duration in quotes, such as \"10s\"", value, ParseDuration);
}

void ConfigTable::Read(std::string_view key, std::filesystem::path& value) const {
  scope_->ReadString(key, "a path in quotes", value, [this](const std::string& text) {
    return ResolveRelativeToFile(scope_->document->path, text);
  });
}

void ConfigTable::Read(std::string_view key, std::vector<std::filesystem::path>& value) const {
  std::vector<std::string> texts;
  Read(key, texts);
  if (Contains(key)) value.assign(texts.size(), {});
  for (size_t index = 0; index < texts.size(); ++index) {
    if (texts[index].empty()) continue;
    const auto path = ResolveRelativeToFile(scope_->document->path, texts[index]);
    RejectIfError(key, path.status());
    if (path.ok()) value[index] = *path;
  }
}

void ConfigTable::ReadSize(std::string_view key, uint64_t& bytes) const {
  scope_->ReadString(key, "a size in quotes, such as \"16KiB\"", bytes, ParseSize);
}

bool ConfigTable::Contains(std::string_view key) const { return scope_->table->contains(key); }

ConfigTable ConfigTable::GetTable(std::string_view key) const {
  const toml::node* node = scope_->Find(key, "a table", &toml::node::is_table);
  return scope_->OpenTable(key, node ? *node->as_table() : scope_->document->empty_table);
}

std::vector<ConfigTable> ConfigTable::GetTables(std::string_view key) const {
  std::vector<ConfigTable> tables;
  if (const auto* node = scope_->Find(key, "an array of tables", &toml::node::is_array_of_tables)) {
    for (const toml::node& element : *node->as_array()) {
      tables.push_back(scope_->OpenTable(key, *element.as_table()));
    }
  }
  return tables;
}

void ConfigTable::Reject(std::string_view key, std::string_view cause) const {
  scope_->Reject(key, cause);
}

void ConfigTable::RejectIfError(std::string_view key, const Status& status) const {
  if (!status.ok()) Reject(key, status.message());
}

Status ConfigTable::Finish() const {
  // An unknown key goes first: a misspelled key also causes a "required" error.
  CLEAT_RETURN_IF_ERROR(scope_->document->FindUnknownKey(scope_->document->root, ""));
  return scope_->document->first_error;
}

std::string QuoteTomlString(std::string_view text) {
  std::string literal = "\"";
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte < 0x20 || byte == 0x7f || byte == '"' || byte == '\\') {
      literal += fmt::format("\\u{:04x}", byte);
    } else {
      literal += character;
    }
  }
  return literal + '"';
}

}  // namespace cleat
