#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "git/filter.h"
#include "git/pkt_line.h"
#include "git/ref_name.h"
#include "support/error_matchers.h"
#include "support/stock_git.h"

namespace weir::git {
namespace {

TEST(PacketTest, ReadsEveryPacketTypeAndThenRawBytes) {
  Bytes input;
  append_packet_line(input, "want");
  append_packet(input, Bytes(kMaxPacketPayloadSize, 'x'));
  EXPECT_EQ(input.substr(0, 13), "0009want\nfff0");
  input += "0004000100020000PACK";
  MemorySource source(input);
  PacketReader reader(source);
  EXPECT_EQ(reader.read_packet().get_line(), "want");
  EXPECT_EQ(reader.read_packet().payload.size(), kMaxPacketPayloadSize);
  for (const auto type :
       {PacketType::data, PacketType::delimiter, PacketType::response_end, PacketType::flush}) {
    EXPECT_EQ(reader.read_packet().type, type);
  }
  EXPECT_EQ(read_all(reader, 100, "pack"), "PACK");
  EXPECT_EQ(reader.read_packet().type, PacketType::end_of_input);
}

TEST(PacketTest, RejectsMalformedPackets) {
  for (const char* input : {"00", "0003", "0009abc", "fff1", "00g5a", "-005a", "0x05a"}) {
    MemorySource source(input);
    EXPECT_THAT([&] { PacketReader(source).read_packet(); }, ThrowsError(ErrorCode::invalid_input))
        << input;
  }
  Bytes output;
  EXPECT_THAT([&] { append_packet_line(output, Bytes(kMaxPacketPayloadSize, 'x')); },
              ThrowsError(ErrorCode::limit_exceeded));
}

RC_GTEST_PROP(SidebandTest, CarriesAnySequenceOfWrites, (const std::vector<std::string>& writes)) {
  Bytes framed;
  MemorySink output(framed);
  SidebandSink sideband(output, Band::data, 10);
  Bytes expected;
  for (const std::string& data : writes) {
    sideband.write(data);
    write_band(output, Band::progress, "progress");
    write_band(output, Band::data, "");
    expected += data;
  }
  sideband.flush();
  output.write(kFlushPacket);
  MemorySource source(framed);
  PacketReader reader(source);
  SidebandSource data_band(reader);
  RC_ASSERT(read_all(data_band, kMebibyte, "data") == expected);
}

TEST(SidebandTest, ReportsTheErrorBand) {
  MemorySource source("0009\3full");
  PacketReader reader(source);
  SidebandSource data_band(reader);
  EXPECT_THAT([&] { read_all(data_band, 10, "data"); },
              ThrowsError(ErrorCode::unavailable, "full"));
}

TEST(FilterTest, ParsesToANormalForm) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"blob:limit=0", "blob:none"},
      {"blob:limit=1K", "blob:limit=1024"},
      {"blob:limit=0x401", "blob:limit=1025"},
      {"blob:limit=02001", "blob:limit=1025"},
      {"sparse:oid=main~1:a b", "sparse:oid=main~1:a b"},
      {"combine:tree:3+tree:2", "tree:2"},
      {"combine:combine:tree:1%2Bblob:limit=2g++object:type=tag",
       "combine:blob:limit=2147483648+tree:1+object:type=tag"},
      {"combine:object:type=tag+object:type=commit", "combine:object:type=blob+object:type=tree"},
      {"combine:sparse:oid=main%7e1:a+blob:none", "combine:blob:none+sparse:oid=main%7e1:a"},
  };
  for (const auto& [spec, expected] : cases) {
    EXPECT_EQ(ObjectFilter::parse(spec).to_spec(), expected);
    EXPECT_EQ(ObjectFilter::parse(spec), ObjectFilter::parse(expected));
  }
  const ObjectFilter filter = ObjectFilter::parse("combine:blob:limit=5+tree:2+object:type=blob");
  EXPECT_TRUE(filter.keeps_blob_size(4) && filter.keeps_depth(1) &&
              filter.keeps_type(ObjectType::blob));
  EXPECT_FALSE(filter.keeps_blob_size(5) || filter.keeps_depth(2) ||
               filter.keeps_type(ObjectType::tag));
}

TEST(FilterTest, RejectsInvalidSpecs) {
  for (const char* spec : {"", "auto", "blob:limit=", "blob:limit=-1", "blob:limit=1t", "tree:08",
                           "blob:limit=99999999999g", "object:type=file", "sparse:path=a",
                           "sparse:oid=", "combine:", "combine:sparse:oid=a~1"}) {
    EXPECT_THAT([&] { ObjectFilter::parse(spec); },
                ThrowsError(ErrorCode::invalid_input, "invalid filter"))
        << spec;
  }
  std::string nested = "blob:none";
  for (size_t depth = 0; depth < kMaxFilterParts; ++depth) {
    nested.insert(0, "combine:");
  }
  EXPECT_THAT([&] { ObjectFilter::parse(nested); }, ThrowsError(ErrorCode::limit_exceeded));
}

TEST(RefNameTest, AgreesWithStockGit) {
  const StockGit git(std::filesystem::temp_directory_path());
  for (const char* suffix :
       {"main", "a/b.c", "é",  "@",  "a@b",  "-x",     "a./b",     "a.locked", "",
        "a/",   "a//b",  ".a", "a.", "a..b", "a.lock", "a.lock/b", "a@{1}",    "a b",
        "a\tb", "a\x7f", "a~", "a^", "a:",   "a?",     "a*",       "a[",       "a\\"}) {
    const std::string name = std::string("refs/heads/") + suffix;
    EXPECT_EQ(is_valid_ref_name(name), git.try_run({"check-ref-format", name}).exit.code == 0)
        << name;
  }
  EXPECT_THAT([] { check_ref_name("HEAD"); }, ThrowsError(ErrorCode::invalid_input, "refs/"));
  EXPECT_FALSE(is_valid_ref_name("refs/" + std::string(kMaxRefNameBytes, 'a')));
}

}  // namespace
}  // namespace weir::git
