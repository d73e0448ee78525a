#include "cli/report.h"

#include <fmt/format.h>

#include <cstdio>

#include "base/check.h"
#include "base/units.h"

namespace cleat {
namespace {

using google::protobuf::FieldDescriptor;

// `index` is negative for a field that is not repeated.
ReportJson ConvertValue(const google::protobuf::Message& message, const FieldDescriptor* field,
                        int index) {
  const google::protobuf::Reflection& fields = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertToJson(index < 0 ? fields.GetMessage(message, field)
                                     : fields.GetRepeatedMessage(message, field, index));
    case FieldDescriptor::CPPTYPE_STRING:
      return index < 0 ? fields.GetString(message, field)
                       : fields.GetRepeatedString(message, field, index);
    case FieldDescriptor::CPPTYPE_UINT64:
      return index < 0 ? fields.GetUInt64(message, field)
                       : fields.GetRepeatedUInt64(message, field, index);
    case FieldDescriptor::CPPTYPE_UINT32:
      return index < 0 ? fields.GetUInt32(message, field)
                       : fields.GetRepeatedUInt32(message, field, index);
    default:
      CLEAT_CHECK(index < 0 && field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL);
      return fields.GetBool(message, field);
  }
}

// Unlike fmt::print, does not throw if the stream is closed. RunCommandLine reports that.
void WriteLine(FILE* stream, const std::string& line) { fprintf(stream, "%s\n", line.c_str()); }

}  // namespace

ReportJson ConvertToJson(const google::protobuf::Message& message) {
  ReportJson object = ReportJson::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    ReportJson& value = object[field->name()];
    if (!field->is_repeated()) {
      value = ConvertValue(message, field, -1);
      continue;
    }
    value = ReportJson::array();
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      value.push_back(ConvertValue(message, field, index));
    }
  }
  return object;
}

void PrintReport(const GlobalOptions& global, const ReportJson& report, const ReportRows& rows) {
  if (global.json) {
    return WriteLine(stdout, report.dump(2, ' ', false, ReportJson::error_handler_t::replace));
  }
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += row[column];
      if (column + 1 < row.size()) line.append(widths[column] - row[column].size() + 2, ' ');
    }
    WriteLine(stdout, line);
  }
}

void ProgressPrinter::Update(const std::string& line) {
  const auto now = std::chrono::steady_clock::now();
  if (line == last_line_ || now - last_time_ < 1s) return;
  last_line_ = line;
  last_time_ = now;
  WriteLine(stderr, line);
}

}  // namespace cleat
