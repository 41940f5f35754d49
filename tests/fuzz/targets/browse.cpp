// What the routes for browsers and downloads read from requests, and from users' files and commits.

#include "fuzz_target.h"
#include "git/attributes/conversion.h"
#include "git/commit.h"
#include "git/profiles/named_profiles.h"
#include "git/similarity.h"
#include "server/browse/line_diff.h"
#include "server/browse/listings.h"
#include "support/object_fixture.h"

namespace weir::fuzz {
namespace {

using namespace server;
using namespace std::string_literals;

void run_page_request(ByteView input) {
  for_each_request(input, [](const net::Request& request) {
    const size_t item_count = PageRequest::parse(request).item_count;
    check_property(item_count > 0 && item_count <= PageRequest::kMaxItemCount);
  });
}

void run_commit_text(ByteView input) {
  const git::Commit commit = git::parse_commit(kAlgorithm, input);
  describe_person(decode_commit_text(input, commit.author));
  decode_commit_text(input, commit.message);
}

// The input is two versions of a file.
void run_file_versions(ByteView input) {
  const auto [old_content, new_content] = split_arguments(input);
  check_property(compare_lines(old_content, new_content, 1).empty() ==
                 (old_content == new_content));
  const double similarity =
      git::ContentSignature(old_content).compute_similarity(git::ContentSignature(new_content));
  check_property(similarity >= 0 && similarity <= 1);
}

// The input is the value of the attribute working-tree-encoding, and a file.
void run_conversion(ByteView input) {
  const auto [encoding, content] = split_arguments(input);
  for (const auto text : {git::TextDetection::automatic, git::TextDetection::always}) {
    const git::Conversion conversion{.text = text,
                                     .writes_crlf = true,
                                     .expands_ident = true,
                                     .encoding = std::string(encoding)};
    git::convert_to_blob(conversion, content);
    git::convert_to_file(conversion, get_sample_id(), content);
  }
}

// The input is two named profiles, which may include each other.
void run_named_profiles(ByteView input) {
  const auto [first, second] = split_arguments(input);
  ObjectFixture repository;
  const git::ObjectId tree = repository.add_tree(
      {{".weir/profiles/a", Bytes(first)}, {".weir/profiles/b/c", Bytes(second)}});
  const storage::StoredObjects objects(repository.open_reader());
  const git::ProfileReader reader(objects, tree);
  reader.resolve(reader.read_profile("a"));
}

}  // namespace

std::vector<FuzzTarget> list_browse_targets() {
  return {
      {"page-request", run_page_request, {"GET /?limit=5&cursor=00ff HTTP/1.1\r\n\r\n"}},
      {"commit-text",
       run_commit_text,
       {fmt::format("tree {0}\nauthor {1}\ncommitter {1}\nencoding ISO-8859-1\n\n\xe9\n",
                    get_sample_id(), "\xc9 <a@example.com> 1700000000 +0100")}},
      {"file-versions", run_file_versions, {"a\nb\nc\n\0a\nc\nd"s}},
      {"conversion", run_conversion, {"\0$Id$\n$Id: a $\r\n"s, "UTF-16LE-BOM\0\xff\xfe$\0\n\0"s}},
      {"named-profiles", run_named_profiles, {"%include b/c\nd/e\n\0%include a\n%root-files\n"s}},
  };
}

}  // namespace weir::fuzz
