#include "client/commands/login.h"

#include <fmt/ranges.h>

#include <iostream>

#include "cli/weir/admin/grant_options.h"
#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/auth/login_helper.h"
#include "net/address.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kUrlHelp[] = "A node or a repository [the workspace's remote, or WEIR_URL]";
constexpr char kLoginExamples[] = R"(Examples:
  weir login https://weir.example.com:7443
  weir login https://weir.example.com:7443 --workload-token-file /run/secrets/weir/token
  export WEIR_TOKEN=$(weir login URL --workload-token-file job.jwt --print-token))";

struct Arguments {
  std::string url;
  std::string workload_token_file;
  bool prints_token = false;
  std::string action;

  std::string choose_url() const { return url.empty() ? client::choose_default_login_url() : url; }
};

std::string describe_identity(const nlohmann::json& description) {
  std::string text = description.at("identity");
  if (description.contains("token_id")) {
    const std::vector<std::string> groups = description.at("groups");
    text += fmt::format("\nGroups: {}\nGrants: {}\nToken:  {}, from {}, expires {}",
                        fmt::join(groups, " "), format_grants(description.at("grants")),
                        description.at("token_id").get<std::string>(),
                        description.at("is_from_sign_in") ? "a sign-in" : "an administrator",
                        format_time(description.at("expiry_unix_time")));
  }
  return text;
}

void show_prompt(const client::DevicePrompt& prompt) {
  fmt::print(stderr,
             "Open {} in a browser, and confirm the code {} only if {} is your company's identity "
             "provider\n",
             escape_text(prompt.url), escape_text(prompt.user_code), escape_text(prompt.issuer));
}

void run_login(Console& console, const Arguments& arguments) {
  const std::string url = arguments.choose_url();
  // A renewal would read the standard input of another command, which may be Git's protocol.
  const Path token_file = arguments.workload_token_file;
  if (!arguments.prints_token && exists(token_file) && !is_regular_file(token_file)) {
    throw Error(ErrorCode::invalid_input,
                "--workload-token-file {} is not a regular file, and each renewal reads it again; "
                "for a pipe, add --print-token",
                quote_text(token_file.string()));
  }
  client::LoginResult result = arguments.workload_token_file.empty()
                                   ? client::sign_in_user(url, show_prompt)
                                   : client::sign_in_workload(url, arguments.workload_token_file);
  if (arguments.prints_token) {
    console.is_quiet = false;
    result.description["token"] = result.login.token();
    console.print_result(result.description, result.login.token());
    return;
  }
  client::store_login(result.login, console.get_progress());
  console.print_result(result.description,
                       fmt::format("Signed in to {} as {}", result.login.base_url(),
                                   describe_identity(result.description)));
}

void run_logout(Console& console, const Arguments& arguments) {
  const std::string origin = client::log_out(arguments.choose_url(), console.get_progress());
  console.print_result({{"url", origin}}, "Signed out of " + origin);
}

void run_whoami(Console& console, const Arguments& arguments) {
  const nlohmann::json description = client::describe_caller(arguments.choose_url());
  console.print_result(description, describe_identity(description));
}

void run_credential_helper(Console& /*console*/, const Arguments& arguments) {
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  try {
    fmt::print("{}", client::run_login_helper(arguments.url, arguments.action, input));
  } catch (const Error&) {
    fmt::print("quit=1\n");  // Git would otherwise ask the user for a password.
    throw;
  }
}

}  // namespace

void add_login_commands(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description, auto* run) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("url", arguments->url, kUrlHelp);
    return command->callback([&console, arguments, run] { run(console, *arguments); });
  };
  CLI::App* login =
      add_command("login", "Sign in with your company account, for weir and Git", run_login);
  login
      ->add_option("--workload-token-file", arguments->workload_token_file,
                   "Sign in as a CI job, with the token that its platform writes to FILE")
      ->type_name("FILE");
  login->add_flag("--print-token", arguments->prints_token,
                  "Print a token for WEIR_TOKEN, which is not renewed, and store nothing");
  login->footer(kLoginExamples);
  add_command("logout", "End the sign-in on this machine", run_logout)
      ->footer("Example:\n  weir logout https://weir.example.com:7443");
  add_command("whoami", "Show the identity, groups and grants of your token", run_whoami)
      ->footer("Example:\n  weir whoami https://weir.example.com:7443");
  add_command("credential", "Git's credential helper for a sign-in", run_credential_helper)
      ->group("")
      ->add_option("action", arguments->action, "get, store or erase")
      ->required();
}

}  // namespace weir::cli
