#include "nbd/negotiation.h"

#include <gmock/gmock.h>

#include <bit>
#include <vector>

namespace cleat::nbd {
namespace {

using Action = Negotiation::Action;
using testing::ElementsAre;
using namespace std::string_literals;

Negotiation StartNegotiation(bool requires_tls, uint32_t client_flags = 3) {
  Negotiation negotiation({"data", 0x280000000, false}, requires_tls);
  EXPECT_TRUE(negotiation.Consume(EncodeFields(client_flags)).ok());
  return negotiation;
}

Result<Negotiation::Step> SendOption(Negotiation& negotiation, OptionType type,
                                     std::string_view data = {}) {
  auto step =
      negotiation.Consume(EncodeFields(kOptionMagic, type, static_cast<uint32_t>(data.size())));
  return data.empty() || !step.ok() ? step : negotiation.Consume(data);
}

std::vector<ReplyType> GetReplyTypes(const Result<Negotiation::Step>& step) {
  std::vector<ReplyType> types;
  for (std::string_view bytes = step->reply; !bytes.empty();) {
    EXPECT_EQ(ConsumeField<uint64_t>(bytes), kOptionReplyMagic);
    ConsumeField<OptionType>(bytes);
    types.push_back(ConsumeField<ReplyType>(bytes));
    const auto length = ConsumeField<uint32_t>(bytes);
    bytes = bytes.substr(length);
  }
  return types;
}

std::string EncodeGoData(const std::string& name) {
  return EncodeFields(static_cast<uint32_t>(name.size())) + name +
         EncodeFields(uint16_t{1}, InfoType::kBlockSize);
}

TEST(NegotiationTest, TlsNeedsAFixedNewstyleClient) {
  Negotiation negotiation({}, /*requires_tls=*/true);
  EXPECT_EQ(negotiation.Consume(EncodeFields(uint32_t{0})).status().code(),
            StatusCode::kPermissionDenied);
}

TEST(NegotiationTest, GreetingAndExportNameReplyHaveTheSpecifiedBytes) {
  EXPECT_EQ(Negotiation::MakeGreeting(), "NBDMAGICIHAVEOPT\0\3"s);
  const std::string expected = "\0\0\0\2\x80\0\0\0\x09\x6d"s;
  Negotiation unpadded = StartNegotiation(false);
  EXPECT_EQ(SendOption(unpadded, OptionType::kExportName)->reply, expected);
  Negotiation padded = StartNegotiation(false, kFlagFixedNewstyle);
  EXPECT_EQ(SendOption(padded, OptionType::kExportName, "data")->reply,
            expected + std::string(124, '\0'));
}

TEST(NegotiationTest, OnlyGoStartsTransmission) {
  Negotiation negotiation = StartNegotiation(false);
  EXPECT_THAT(GetReplyTypes(SendOption(negotiation, OptionType::kList)),
              ElementsAre(ReplyType::kServer, ReplyType::kAck));
  EXPECT_EQ(SendOption(negotiation, OptionType::kInfo, EncodeGoData(""))->action,
            Action::kContinue);
  const auto step = SendOption(negotiation, OptionType::kGo, EncodeGoData("data"));
  EXPECT_EQ(step->action, Action::kStartTransmission);
  EXPECT_THAT(GetReplyTypes(step),
              ElementsAre(ReplyType::kInfo, ReplyType::kInfo, ReplyType::kInfo, ReplyType::kAck));
}

TEST(NegotiationTest, ContinuesAfterRefusedOptions) {
  const std::vector<std::tuple<OptionType, std::string, ReplyType>> cases = {
      {OptionType::kGo, EncodeGoData("other"), ReplyType::kErrorUnknownExport},
      {OptionType::kGo, "", ReplyType::kErrorInvalid},
      {OptionType::kGo, "\xff\xff\xff\xff\0\0"s, ReplyType::kErrorInvalid},
      {OptionType::kGo, EncodeGoData("") + "x", ReplyType::kErrorInvalid},
      {OptionType::kList, "x", ReplyType::kErrorInvalid},
      {OptionType::kStartTls, "", ReplyType::kErrorPolicy},
      {OptionType::kStructuredReply, "x", ReplyType::kErrorInvalid},
      {OptionType::kSetMetaContext, EncodeFields(uint32_t{0}, uint32_t{0}),
       ReplyType::kErrorInvalid},
      {OptionType::kListMetaContext, EncodeFields(uint32_t{0}, uint32_t{1}, uint32_t{9}),
       ReplyType::kErrorInvalid},
      {std::bit_cast<OptionType>(11), "x", ReplyType::kErrorUnsupported}};
  Negotiation negotiation = StartNegotiation(false);
  for (const auto& [type, data, expected] : cases) {
    const auto step = SendOption(negotiation, type, data);
    EXPECT_EQ(step->action, Action::kContinue);
    EXPECT_THAT(GetReplyTypes(step), ElementsAre(expected));
  }
  EXPECT_EQ(SendOption(negotiation, OptionType::kAbort)->action, Action::kClose);
}

TEST(NegotiationTest, RevealsNothingBeforeTls) {
  Negotiation negotiation = StartNegotiation(true);
  for (const OptionType type : {OptionType::kList, OptionType::kInfo, OptionType::kGo}) {
    EXPECT_THAT(GetReplyTypes(SendOption(negotiation, type, EncodeGoData(""))),
                ElementsAre(ReplyType::kErrorTlsRequired));
  }
  EXPECT_EQ(SendOption(negotiation, OptionType::kStartTls)->action, Action::kStartTls);
  EXPECT_THAT(GetReplyTypes(SendOption(negotiation, OptionType::kStartTls)),
              ElementsAre(ReplyType::kErrorInvalid));
  EXPECT_EQ(SendOption(negotiation, OptionType::kExportName)->action, Action::kStartTransmission);

  Negotiation without_tls = StartNegotiation(true);
  EXPECT_FALSE(SendOption(without_tls, OptionType::kExportName).ok());
}

TEST(NegotiationTest, FailsOnProtocolViolations) {
  EXPECT_FALSE(Negotiation({}, false).Consume(EncodeFields(uint32_t{4})).ok());
  EXPECT_FALSE(StartNegotiation(false).Consume(std::string(16, 'x')).ok());
  EXPECT_FALSE(StartNegotiation(false)
                   .Consume(EncodeFields(kOptionMagic, OptionType::kGo, UINT32_MAX))
                   .ok());
  Negotiation negotiation = StartNegotiation(false);
  EXPECT_FALSE(SendOption(negotiation, OptionType::kExportName, "other").ok());
}

}  // namespace
}  // namespace cleat::nbd
