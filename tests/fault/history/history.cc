#include "fault/history/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

namespace cleat::fault {
namespace {

void Require(bool condition, const char* problem) {
  if (!condition) throw std::runtime_error(problem);
}

class FieldReader {
 public:
  explicit FieldReader(std::string_view line) : rest_(line) {}

  bool IsAtEnd() const { return rest_.empty(); }

  std::string_view ReadWord(char separator = ' ') {
    Require(!IsAtEnd(), "a field is missing");
    const std::string_view word = rest_.substr(0, rest_.find(separator));
    rest_.remove_prefix(std::min(word.size() + 1, rest_.size()));
    return word;
  }

  template <typename T = uint64_t>
  T ReadNumber(char separator = ' ') {
    const std::string_view word = ReadWord(separator);
    T number = 0;
    const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
    Require(error == std::errc() && end == word.end(), "a field is not a number");
    return number;
  }

  Time ReadTime() { return ReadNumber<Time>(); }
  Interval ReadInterval() { return {ReadTime(), ReadTime()}; }
  ByteRange ReadRange() { return {ReadNumber(), ReadNumber()}; }

  cleat_status ReadStatus() {
    const uint64_t status = ReadNumber();
    Require(status <= CLEAT_SYSTEM_ERROR, "the status is not a cleat_status");
    return static_cast<cleat_status>(status);
  }

  // LENGTH:zeros, LENGTH:corrupt or LENGTH:CLIENT_ID.WRITE_INDEX
  ByteRun ReadRun() {
    const uint64_t length = ReadNumber(':');
    const std::string_view source = ReadWord();
    if (source == "zeros") return {length, kZerosTag};
    if (source == "corrupt") return {length, kCorruptTag};
    FieldReader tag(source);
    const uint64_t client_id = tag.ReadNumber('.');
    return {length, MakeTag(client_id, tag.ReadNumber())};
  }

 private:
  std::string_view rest_;
};

ClientHistory ParseClient(FieldReader& fields) {
  ClientHistory client{.id = fields.ReadNumber()};
  const std::string_view role = fields.ReadWord();
  Require(role == "writer" || role == "reader" || role == "copy", "the role is unknown");
  if (role == "writer") client.role = ClientRole::kWriter;
  if (role == "copy") client.role = ClientRole::kCopy;
  client.site = fields.ReadWord();
  client.last_time = client.open.start = fields.ReadTime();
  return client;
}

WriteRequest& GetWrite(ClientHistory& client, uint64_t write_index) {
  Require(write_index < client.writes.size(), "the write index was not issued");
  return client.writes[write_index];
}

// Each of these returns the time of the event.

Time ParseWrite(FieldReader& fields, bool is_discard, ClientHistory& client) {
  Require(fields.ReadNumber() == client.writes.size(), "the write index is not the next one");
  Require(client.role == ClientRole::kWriter && client.open_status == CLEAT_OK,
          "the client has not opened the volume as a writer");
  const Time call_time = fields.ReadTime();
  client.writes.push_back({fields.ReadRange(), is_discard, call_time});
  return call_time;
}

Time ParseResult(FieldReader& fields, ClientHistory& client) {
  const WriteResult result{.write_index = fields.ReadNumber(),
                           .interval = fields.ReadInterval(),
                           .request_id = fields.ReadNumber(),
                           .status = fields.ReadStatus()};
  WriteRequest& write = GetWrite(client, result.write_index);
  write.last_result_time = result.interval.end;
  if (result.status == CLEAT_BUSY) write.is_refused = true;
  if (result.status == CLEAT_OK) {
    write.acknowledgment_time = std::min(write.acknowledgment_time, result.interval.end);
  }
  client.results.push_back(result);
  return result.interval.end;
}

Time ParseRead(FieldReader& fields, bool may_use_lease, ClientHistory& client) {
  ReadRequest read{.interval = fields.ReadInterval(), .may_use_lease = may_use_lease};
  read.range = fields.ReadRange();
  read.status = fields.ReadStatus();
  uint64_t length = 0;
  while (!fields.IsAtEnd()) length += read.runs.emplace_back(fields.ReadRun()).length;
  Require(length == (read.status == CLEAT_OK ? read.range.length : 0),
          "the runs do not add up to the length of the read");
  read.runs.shrink_to_fit();
  return client.reads.emplace_back(std::move(read)).interval.end;
}

Time ParseClientEvent(std::string_view type, FieldReader& fields, ClientHistory& client) {
  if (type == "write" || type == "discard") return ParseWrite(fields, type == "discard", client);
  if (type == "result") return ParseResult(fields, client);
  if (type == "read" || type == "leased_read") return ParseRead(fields, type != "read", client);
  if (type == "retry") {
    GetWrite(client, fields.ReadNumber()).last_result_time = kNever;
    return fields.ReadTime();
  }
  if (type == "opened") {
    client.open.end = fields.ReadTime();
    client.open_status = fields.ReadStatus();
    return client.open.end;
  }
  Require(type == "progress", "the event type is unknown");
  return fields.ReadTime();
}

void ParseLine(std::string_view line, bool& has_client, History& history) {
  FieldReader fields(line);
  const std::string_view type = fields.ReadWord();
  const auto read_named_interval = [&fields] {
    return NamedInterval{fields.ReadInterval(), std::string(fields.ReadWord())};
  };
  if (type == "fault") {
    history.faults.push_back(read_named_interval());
  } else if (type == "outage") {
    history.outages.push_back(read_named_interval());
  } else if (type == "isolation") {
    history.isolations.push_back(read_named_interval());
  } else if (type == "recovery") {
    history.recovery_times.push_back(fields.ReadTime());
  } else if (type == "client") {
    history.clients.push_back(ParseClient(fields));
    has_client = true;
  } else if (type == "created") {
    Require(has_client, "the event precedes the first 'client' line");
    history.clients.back().role = ClientRole::kSnapshot;
    history.clients.back().open = fields.ReadInterval();
  } else {
    Require(has_client, "the event precedes the first 'client' line");
    ClientHistory& client = history.clients.back();
    client.last_time = std::max(client.last_time, ParseClientEvent(type, fields, client));
  }
}

}  // namespace

void ParseHistory(std::istream& input, const std::string& file_name, History& history) {
  bool has_client = false;
  std::string line;
  for (size_t line_number = 1; std::getline(input, line) && !input.eof(); ++line_number) {
    try {
      if (line_number == 1) {
        Require(line == kHistoryHeader, "the format or its version is unknown");
      } else {
        ParseLine(line, has_client, history);
      }
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("{}:{}: {}: '{:.200}'", file_name, line_number, error.what(), line));
    }
  }
  const auto is_snapshot = [](const auto& client) { return client.role == ClientRole::kSnapshot; };
  std::ranges::copy_if(history.clients, std::back_inserter(history.snapshots), is_snapshot);
  std::erase_if(history.clients, is_snapshot);
}

}  // namespace cleat::fault
