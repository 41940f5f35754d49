#include "cli/weir/selection_options.h"

#include "client/workspace/sparse/profiles.h"
#include "util/text.h"

namespace weir::cli {

void SelectionOptions::add_to(CLI::App& command) {
  CLI::Option* profile =
      command
          .add_option("--profile", profile_names_,
                      "Check out the directories of .weir/profiles/NAME; may be repeated")
          ->type_name("NAME")
          ->allow_extra_args(false);
  CLI::Option* file = command
                          .add_option("--sparse-file", sparse_file_,
                                      "Check out the directories that FILE lists, one a line")
                          ->type_name("FILE");
  command.add_flag("--full", is_full_, "Check out the whole tree")->excludes(profile, file);
}

std::optional<client::Selection> SelectionOptions::read_selection() const {
  if (is_full_) {
    return client::Selection();
  }
  if (profile_names_.empty() && !sparse_file_) {
    return std::nullopt;
  }
  client::Selection selection = client::Selection::create_empty();
  selection.profile_names = profile_names_;
  if (sparse_file_) {
    std::optional<File> file = File::open_if_exists(*sparse_file_, OpenMode::read);
    if (!file) {
      throw Error(ErrorCode::not_found, "sparse file {} does not exist", quote_text(*sparse_file_));
    }
    const Bytes content = read_all(*file, client::kMaxProfileBytes, "the sparse file");
    selection.add(client::Selection::parse(content, *sparse_file_));
  }
  return selection;
}

}  // namespace weir::cli
