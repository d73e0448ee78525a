// Each test has a history that is accepted, and a nearly equal one that is rejected.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/fault/check_text.h"

namespace cleat::fault {
namespace {

using enum ViolationKind;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Builds the lines of a history. Writer 1 is open, and has written and read back bytes 900+10.
class TextHistory {
 public:
  TextHistory() {
    OpenWriter(1, {0, 1});
    Write({900, 10}, {2, 3});
    Read({4, 5}, {900, 10}, "10:1.0");
  }

  template <typename... Arguments>
  TextHistory& AddLine(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...) + "\n";
    return *this;
  }

  TextHistory& OpenWriter(int client_id, Interval open) {
    write_count_ = 0;
    return AddLine("client {} writer left {}\nopened {} 0", client_id, open.start, open.end);
  }

  // Without an end, the write has no result.
  TextHistory& Write(ByteRange range, Interval interval, cleat_status status = CLEAT_OK,
                     std::string_view type = "write") {
    AddLine("{} {} {} {} {}", type, write_count_++, interval.start, range.offset, range.length);
    return interval.end == kNever ? *this : AddResult(write_count_ - 1, interval, status);
  }

  TextHistory& Discard(ByteRange range, Interval interval) {
    return Write(range, interval, CLEAT_OK, "discard");
  }

  TextHistory& AddResult(int write_index, Interval interval, cleat_status status) {
    return AddLine("result {} {} {} {} {}", write_index, interval.start, interval.end,
                   write_index + 1, fmt::underlying(status));
  }

  TextHistory& Read(Interval interval, ByteRange range, std::string_view runs) {
    return AddLine("read {} {} {} {} 0 {}", interval.start, interval.end, range.offset,
                   range.length, runs);
  }

  // A replica at time 100, with `runs` for bytes 0+10.
  TextHistory& AddCopy(std::string_view runs) {
    return AddLine("client 0 copy server 100")
        .Read({100, 100}, {0, 10}, runs)
        .Read({100, 100}, {900, 10}, "10:1.0");
  }

  std::set<ViolationKind> Check() const { return CheckText(text_); }
  // Leaves this history unchanged.
  std::set<ViolationKind> CheckWithRead(Interval interval, ByteRange range,
                                        std::string_view runs) const {
    return TextHistory(*this)
        .AddLine("client 99 reader right {0}\nopened {0} 0", interval.start)
        .Read(interval, range, runs)
        .Check();
  }

 private:
  std::string text_;
  int write_count_ = 0;
};

TEST(CheckerTest, RejectsLostWrite) {
  const auto history = TextHistory().Write({0, 10}, {10, 20});
  EXPECT_THAT(history.CheckWithRead({19, 30}, {0, 10}, "10:zeros"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({21, 30}, {0, 10}, "10:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({21, 30}, {0, 10}, "10:zeros"), ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsSingleStaleByte) {
  const auto history = TextHistory().Write({0, 10}, {10, 11}).Write({9, 5}, {12, 13});
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "9:1.1 1:1.2"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsConcurrentWritesOutOfIssueOrder) {
  const auto history = TextHistory().Write({0, 10}, {10, 20}).Write({0, 10}, {11, 19});
  EXPECT_THAT(history.CheckWithRead({21, 30}, {0, 10}, "10:1.2"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({21, 30}, {0, 10}, "10:1.1"), ElementsAre(kStaleRead));
}

TEST(CheckerTest, OrdersOnlyWritesThatOverlap) {
  const auto disjoint = TextHistory().Write({0, 10}, {10, 50}).Write({10, 10}, {11, 12});
  EXPECT_THAT(disjoint.CheckWithRead({20, 30}, {0, 20}, "10:zeros 10:1.2"), IsEmpty());
  const auto overlapping = TextHistory().Write({0, 11}, {10, 50}).Write({10, 10}, {11, 12});
  EXPECT_THAT(overlapping.CheckWithRead({20, 30}, {0, 20}, "10:zeros 10:1.2"),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsRetryAppliedTwice) {
  const auto history = TextHistory()
                           .Write({0, 10}, {10, 11}, CLEAT_TIMEOUT)
                           .Read({12, 13}, {0, 10}, "10:1.1")
                           .Write({0, 10}, {14, 15})
                           .AddResult(1, {16, 17}, CLEAT_OK);
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.2"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsRetryWithOtherResultOrId) {
  auto history = TextHistory().Write({0, 10}, {10, 11}).AddResult(1, {12, 13}, CLEAT_OK);
  EXPECT_THAT(history.Check(), IsEmpty());
  EXPECT_THAT(TextHistory(history).AddResult(1, {14, 15}, CLEAT_TIMEOUT).Check(),
              ElementsAre(kInvalidResult));
  EXPECT_THAT(history.AddLine("result 1 14 15 7 0").Check(), ElementsAre(kInvalidResult));
}

TEST(CheckerTest, RejectsPartOfUnacknowledgedWrite) {
  const auto history = TextHistory().Write({0, 10}, {10, kNever});
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:zeros"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "4:1.1 6:zeros"),
              ElementsAre(kPartialRequest));
  EXPECT_THAT(TextHistory(history)
                  .Read({20, 21}, {0, 4}, "4:1.1")
                  .CheckWithRead({22, 23}, {4, 6}, "6:zeros"),
              ElementsAre(kNotLinearizable));
}

TEST(CheckerTest, RejectsPartOfUnacknowledgedDiscard) {
  const auto history = TextHistory().Write({0, 10}, {6, 7}).Discard({0, 10}, {10, kNever});
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:zeros"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "4:zeros 6:1.1"),
              ElementsAre(kPartialRequest));
}

TEST(CheckerTest, AcceptsOneChunkOfCrossingWrite) {
  constexpr ByteRange kRange{CLEAT_CHUNK_BYTES - 4, 10};
  const auto history = TextHistory().Write(kRange, {10, kNever});
  EXPECT_THAT(history.CheckWithRead({20, 30}, kRange, "4:zeros 6:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, kRange, "5:zeros 5:1.1"),
              ElementsAre(kPartialRequest));
}

TEST(CheckerTest, RejectsWriteThatDisappearsAfterItWasRead) {
  const auto history = TextHistory().Write({0, 10}, {10, 90}).Read({20, 30}, {0, 10}, "10:1.1");
  EXPECT_THAT(history.CheckWithRead({29, 40}, {0, 10}, "10:zeros"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({31, 40}, {0, 10}, "10:zeros"), ElementsAre(kNotLinearizable));
}

TEST(CheckerTest, RejectsReadersThatDisagreeOnOrder) {
  const auto history = TextHistory()
                           .Write({0, 10}, {10, 90})
                           .Write({10, 10}, {10, 90})
                           .Read({20, 30}, {0, 20}, "10:1.1 10:zeros");
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 20}, "10:1.1 10:1.2"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 20}, "10:zeros 10:1.2"),
              ElementsAre(kNotLinearizable));
}

TEST(CheckerTest, RejectsReadOfLaterWrite) {
  const auto history = TextHistory().Write({0, 10}, {30, 40});
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 29}, {0, 10}, "10:1.1"), ElementsAre(kNotLinearizable));
}

TEST(CheckerTest, RejectsBytesFromNoWrite) {
  const auto history = TextHistory().Write({0, 10}, {10, 40});
  for (const char* runs : {"10:zeros 1:corrupt", "10:zeros 1:7.7", "11:1.1"}) {
    EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 11}, runs), ElementsAre(kCorruptData)) << runs;
  }
}

TEST(CheckerTest, RejectsLostDiscard) {
  const auto history = TextHistory().Write({0, 10}, {10, 11}).Discard({2, 3}, {12, 13});
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "2:1.1 3:zeros 5:1.1"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"), ElementsAre(kStaleRead));
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "2:1.1 4:zeros 4:1.1"),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsRefusedWriteThatIsApplied) {
  const auto history = TextHistory().Write({0, 10}, {10, 11}, CLEAT_BUSY);
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:zeros"), IsEmpty());
  EXPECT_THAT(history.CheckWithRead({20, 30}, {0, 10}, "10:1.1"),
              ElementsAre(kRefusedWriteApplied));
}

TEST(CheckerTest, RejectsWriteOfFencedWriter) {
  const auto make_history = [](Time call_time, cleat_status status) {
    return TextHistory().Write({0, 10}, {call_time, 30}, status).OpenWriter(2, {10, 20});
  };
  EXPECT_THAT(make_history(19, CLEAT_OK).Check(), IsEmpty());
  EXPECT_THAT(make_history(21, CLEAT_FENCED).Check(), IsEmpty());
  EXPECT_THAT(make_history(21, CLEAT_OK).Check(), ElementsAre(kFencing));
  EXPECT_THAT(make_history(21, CLEAT_FENCED).CheckWithRead({40, 50}, {0, 10}, "10:1.1"),
              ElementsAre(kFencing));
}

TEST(CheckerTest, RejectsReadOfFencedWriter) {
  const auto make_history = [](Time call_time) {
    return TextHistory().Read({call_time, 30}, {900, 10}, "10:1.0").OpenWriter(2, {10, 20});
  };
  EXPECT_THAT(make_history(19).Check(), IsEmpty());
  EXPECT_THAT(make_history(21).Check(), ElementsAre(kFencing));
}

TEST(CheckerTest, RejectsOldWriteThatArrivesAfterFence) {
  const auto history = TextHistory().Write({0, 10}, {8, kNever}).OpenWriter(2, {10, 20});
  EXPECT_THAT(history.CheckWithRead({40, 50}, {0, 10}, "10:1.1"), IsEmpty());
  EXPECT_THAT(TextHistory(history)
                  .Read({21, 22}, {0, 10}, "10:zeros")
                  .CheckWithRead({40, 50}, {0, 10}, "10:1.1"),
              ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsFencingWithoutNewerWriter) {
  auto history = TextHistory().Write({0, 10}, {10, 20}, CLEAT_FENCED);
  EXPECT_THAT(history.Check(), ElementsAre(kFencing));
  EXPECT_THAT(history.AddLine("client 2 writer left 15").Check(), IsEmpty());
}

TEST(CheckerTest, RejectsFencingOfReaderWithoutLaterForcedRecovery) {
  auto history = TextHistory()
                     .AddLine("client 2 reader left 10\nopened 11 0")
                     .AddLine("read 20 21 0 10 {}", fmt::underlying(CLEAT_FENCED))
                     .OpenWriter(3, {12, 13});
  EXPECT_THAT(history.Check(), ElementsAre(kFencing));
  EXPECT_THAT(history.AddLine("recovery 9").Check(), ElementsAre(kFencing));
  EXPECT_THAT(history.AddLine("recovery 22").Check(), ElementsAre(kFencing));
  EXPECT_THAT(history.AddLine("recovery 15").Check(), IsEmpty());
}

TEST(CheckerTest, RejectsAnswerOfIsolatedPrimary) {
  const auto write = [](Interval interval) { return TextHistory().Write({0, 10}, interval); };
  EXPECT_THAT(write({9, 20}).AddLine("isolation 10 50 left").Check(), IsEmpty());
  EXPECT_THAT(write({11, 51}).AddLine("isolation 10 50 left").Check(), IsEmpty());
  EXPECT_THAT(write({11, 20}).AddLine("isolation 10 50 right").Check(), IsEmpty());
  EXPECT_THAT(write({11, 20}).AddLine("isolation 10 50 left").Check(),
              ElementsAre(kAnswerWithoutQuorum));
  EXPECT_THAT(
      TextHistory().AddLine("isolation 10 50 right").CheckWithRead({11, 20}, {0, 1}, "1:zeros"),
      ElementsAre(kAnswerWithoutQuorum));
}

TEST(CheckerTest, AcceptsLeasedReadOnlyWithinLease) {
  const auto check_read = [](const char* line) {
    return TextHistory()
        .AddLine("isolation 10 900000 left")
        .Write({0, 10}, {5, 6})
        .AddLine("{}", line)
        .Check();
  };
  EXPECT_THAT(check_read("leased_read 250010 250020 20 1 0 1:zeros"), IsEmpty());
  EXPECT_THAT(check_read("leased_read 250011 250020 20 1 0 1:zeros"),
              ElementsAre(kAnswerWithoutQuorum));
  EXPECT_THAT(check_read("read 11 20 20 1 0 1:zeros"), ElementsAre(kAnswerWithoutQuorum));
  EXPECT_THAT(check_read("leased_read 11 20 0 1 0 1:zeros"), ElementsAre(kStaleRead));
}

TEST(CheckerTest, RejectsStallBeyondLimit) {
  const auto write = [](Time end) { return TextHistory().Write({0, 10}, {10, end}); };
  EXPECT_THAT(write(1010).Check(), IsEmpty());
  EXPECT_THAT(write(1011).Check(), ElementsAre(kStall));
  EXPECT_THAT(write(3000).AddLine("outage 500 2000 quorum").Check(), IsEmpty());
  EXPECT_THAT(write(3001).AddLine("outage 500 2000 quorum").Check(), ElementsAre(kStall));
  EXPECT_THAT(write(kNever).AddLine("progress 1011 10").Check(), ElementsAre(kStall));
  EXPECT_THAT(TextHistory().CheckWithRead({10, 1011}, {0, 1}, "1:zeros"), ElementsAre(kStall));
}

TEST(CheckerTest, CountsStallAcrossRetries) {
  auto history = TextHistory().Write({0, 10}, {10, 600}, CLEAT_TIMEOUT).AddLine("retry 1 600");
  EXPECT_THAT(history.AddResult(1, {600, 1200}, CLEAT_OK).Check(), ElementsAre(kStall));
}

TEST(CheckerTest, RejectsUnexplainedError) {
  EXPECT_THAT(TextHistory().Write({0, 10}, {10, 20}, CLEAT_CORRUPT_DATA).Check(),
              ElementsAre(kInvalidResult));
  auto history = TextHistory().Write({0, 10}, {10, 20}, CLEAT_NO_SPACE);
  EXPECT_THAT(history.Check(), ElementsAre(kInvalidResult));
  EXPECT_THAT(history.AddLine("outage 15 30 no_space").Check(), IsEmpty());
}

TEST(CheckerTest, AcceptsCancellationOnlyOfWriteThatLackedSpace) {
  const auto check = [](Time call_time, std::string_view type) {
    return TextHistory()
        .Write({0, 10}, {call_time, 50}, CLEAT_TIMEOUT, type)
        .AddLine("retry 1 60")
        .AddResult(1, {60, 70}, CLEAT_CANCELLED)
        .AddLine("outage 15 30 no_space")
        .Check();
  };
  EXPECT_THAT(check(20, "write"), IsEmpty());
  EXPECT_THAT(check(40, "write"), ElementsAre(kInvalidResult));
  EXPECT_THAT(check(20, "discard"), ElementsAre(kInvalidResult));
}

TEST(CheckerTest, RejectsAcknowledgedWriteOnOneCopy) {
  const auto check = [](std::string_view second_copy) {
    return TextHistory()
        .Write({0, 10}, {10, 11})
        .Write({0, 10}, {12, 13})
        .Write({0, 4}, {14, kNever})
        .Discard({8, 2}, {15, kNever})
        .AddCopy("10:1.2")
        .AddCopy(second_copy)
        .AddCopy("10:1.1")
        .Check();
  };
  EXPECT_THAT(check("10:1.2"), IsEmpty());
  EXPECT_THAT(check("4:1.3 4:1.2 2:zeros"), IsEmpty());
  EXPECT_THAT(check("9:1.2 1:1.1"), ElementsAre(kNotDurable));
  EXPECT_THAT(check("7:1.2 3:zeros"), ElementsAre(kNotDurable));
  EXPECT_THAT(check("10:corrupt"), ElementsAre(kCorruptData, kNotDurable));
}

TEST(CheckerTest, RejectsSnapshotThatNoCrashCouldLeave) {
  const auto check = [](std::string_view first_chunk, std::string_view second_chunk) {
    return TextHistory()
        .Write({0, 10}, {10, 11})
        .Write({0, 10}, {21, 22})
        .Write({CLEAT_CHUNK_BYTES, 10}, {23, 24})
        .Write({CLEAT_CHUNK_BYTES, 10}, {31, 32})
        .AddLine("client 2 reader right 40\ncreated 20 30")
        .Read({40, 41}, {0, 10}, first_chunk)
        .Read({40, 41}, {900, 10}, "10:1.0")
        .Read({40, 41}, {CLEAT_CHUNK_BYTES, 10}, second_chunk)
        .Check();
  };
  EXPECT_THAT(check("10:1.1", "10:zeros"), IsEmpty());
  EXPECT_THAT(check("10:1.2", "10:1.3"), IsEmpty());
  EXPECT_THAT(check("10:zeros", "10:zeros"), ElementsAre(kWrongSnapshot));
  EXPECT_THAT(check("10:1.1", "10:1.3"), ElementsAre(kWrongSnapshot));
  EXPECT_THAT(check("10:1.2", "10:1.4"), ElementsAre(kWrongSnapshot));
}

TEST(CheckerTest, RejectsHistoryThatProvesNothing) {
  EXPECT_THAT(CheckText(""), ElementsAre(kInvalidHistory));
  EXPECT_THAT(TextHistory().OpenWriter(2, {0, 9}).Check(), Contains(kInvalidHistory));
}

TEST(CheckerTest, RefusesMalformedHistory) {
  for (const char* line : {"write 5 10 0 10", "read 1 2 0 10 0 9:zeros", "result 9 1 2 3 0", "x"}) {
    EXPECT_THROW(TextHistory().AddLine("{}", line).Check(), std::runtime_error) << line;
  }
  History history;
  std::istringstream input("cleat-history 2\n");
  EXPECT_THROW(ParseHistory(input, "test", history), std::runtime_error);
}

}  // namespace
}  // namespace cleat::fault
