#include "platform/child_process.h"

#include <csignal>

#include "support/error_matchers.h"

namespace weir {
namespace {

TEST(ChildProcessTest, PassesInputEnvironmentAndDirectory) {
  const ProcessResult result =
      run_process({.arguments = {"sh", "-c", "cat; echo $HOME; pwd; exit 3"},
                   .added_environment = {"HOME=elsewhere"},
                   .directory = "/"},
                  "input\n");
  EXPECT_EQ(result.output, "input\nelsewhere\n/\n");
  EXPECT_EQ(result.exit.code, 3);
}

TEST(ChildProcessTest, ReportsSignalAndMissingProgram) {
  ChildProcess process({.arguments = {"sleep", "1000"}});
  EXPECT_FALSE(process.check_exit());
  process.send_signal(SIGTERM);
  EXPECT_EQ(process.wait_for_exit().code, 128 + SIGTERM);
  EXPECT_THAT([] { run_process({.arguments = {"no-such-program"}}); },
              ThrowsError(ErrorCode::io_failure, "no-such-program"));
}

}  // namespace
}  // namespace weir
