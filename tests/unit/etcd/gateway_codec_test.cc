#include "controller/etcd/gateway_codec.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

TEST(GatewayCodecTest, DecodesTheErrorsOfBothGatewayVersions) {
  for (const char* response :
       {R"({"error":"no lease","message":"no lease","code":5})",
        R"({"error":{"grpc_code":5,"http_code":404,"message":"no lease"}})",
        R"({"code":5,"message":"no lease"})", R"({"error":{"code":5,"message":"no lease"}})"}) {
    const Status status = GatewayCodec::DecodeEmpty(response);
    EXPECT_EQ(status.code(), StatusCode::kNotFound) << response;
    EXPECT_EQ(status.message(), "no lease");
  }
}

}  // namespace
}  // namespace cleat
