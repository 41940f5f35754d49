#pragma once

#include <functional>
#include <map>
#include <random>

#include "client/virtual/state/state_storage.h"
#include "platform/file_system.h"

namespace weir::client {

// A StateStorage in memory that knows which bytes and names are durable. Not thread-safe.
class SimulatedStorage final : public StateStorage {
 public:
  struct Inode {
    Bytes content;
    Bytes durable_content;
    std::optional<std::string> unsynced_name;  // The name that it was created with.
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // Runs before and after each change of a file's content and each sync, with the file's name.
  std::function<void(const std::string& name)> on_io = [](const std::string&) {};

  const Names& get_names() const { return names_; }
  Bytes& get_content(const std::string& name) { return names_.at(name)->content; }

  // Returns what a new process finds if this one is killed now.
  std::unique_ptr<SimulatedStorage> copy_after_kill() const {
    auto copy = std::make_unique<SimulatedStorage>();
    std::map<const Inode*, std::shared_ptr<Inode>> inodes;
    const auto copy_names = [&](const Names& source, Names& target) {
      for (const auto& [name, inode] : source) {
        target[name] = inodes.emplace(inode.get(), std::make_shared<Inode>(*inode)).first->second;
      }
    };
    copy_names(names_, copy->names_);
    copy_names(durable_names_, copy->durable_names_);
    return copy;
  }

  // Each directory, each file's size and each sector has its durable or its latest state.
  std::unique_ptr<SimulatedStorage> copy_after_power_loss(std::mt19937_64& random) const {
    std::unique_ptr<SimulatedStorage> copy = copy_after_kill();
    for (const char* directory : {".", "files"}) {
      if (random() % 2 == 0) {
        copy->sync_directory(directory);
      }
    }
    copy->names_ = copy->durable_names_;
    for (const auto& [name, inode] : copy->names_) {
      // Recovered files have random names, whose order must not affect a seeded run.
      if (!is_in_directory(name, ".") && !is_in_directory(name, "files")) {
        continue;
      }
      Bytes content = inode->durable_content;
      content.resize(random() % 2 == 0 ? content.size() : inode->content.size());
      const size_t end = std::min(content.size(), inode->content.size());
      for (size_t offset = 0; offset < end; offset += kSectorBytes) {
        const size_t size = random() % 4 == 0 ? 0 : std::min(kSectorBytes, end - offset);
        content.replace(offset, size, inode->content, offset, size);
      }
      *inode = {content, content};
    }
    return copy;
  }

  std::unique_ptr<StateFile> create_file(const std::string& name) override {
    names_[name] = std::make_shared<Inode>(Inode{.unsynced_name = name});
    return try_open_file(name);
  }

  std::unique_ptr<StateFile> try_open_file(const std::string& name) override {
    return names_.contains(name) ? std::make_unique<OpenFile>(*this, name) : nullptr;
  }

  std::optional<struct stat> find_status(const std::string& name) const override {
    if (!names_.contains(name)) {
      return std::nullopt;
    }
    struct stat status{};
    status.st_size = std::ssize(names_.at(name)->content);
    return status;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    names_[new_name] = names_.at(old_name);
    names_.erase(old_name);
  }

  void link_file(const std::string& old_name, const std::string& new_name) override {
    if (!names_.emplace(new_name, names_.at(old_name)).second) {
      throw_error_number(EEXIST);
    }
  }

  void remove_file(const std::string& name) override { names_.erase(name); }
  void create_directory(const std::string& /*name*/) override {}

  std::vector<std::string> list_directory(const std::string& directory) const override {
    std::vector<std::string> names;
    for (const auto& [name, inode] : names_) {
      if (is_in_directory(name, directory)) {
        names.push_back(Path(name).filename());
      }
    }
    return names;
  }

  void sync_directory(const std::string& directory) override {
    on_io(directory);
    std::erase_if(durable_names_,
                  [&](const auto& entry) { return is_in_directory(entry.first, directory); });
    for (const auto& [name, inode] : names_) {
      if (is_in_directory(name, directory)) {
        durable_names_[name] = inode;
        inode->unsynced_name.reset();
      }
    }
  }

  struct statvfs get_space() const override { return {.f_bavail = 1}; }

 private:
  static constexpr size_t kSectorBytes = 64;

  class OpenFile final : public StateFile {
   public:
    OpenFile(SimulatedStorage& storage, const std::string& name)
        : storage_(storage), name_(name), inode_(storage.names_.at(name)) {}

    Bytes read_at(uint64_t offset, size_t size) const override {
      return inode_->content.substr(std::min(offset, inode_->content.size()), size);
    }

    void write_at(uint64_t offset, ByteView data) override {
      storage_.on_io(name_);
      inode_->content.resize(std::max(inode_->content.size(), offset + data.size()));
      inode_->content.replace(offset, data.size(), data);
      storage_.on_io(name_);
    }

    void truncate(uint64_t size) override {
      storage_.on_io(name_);
      inode_->content.resize(size);
      storage_.on_io(name_);
    }

    void allocate_range(int /*mode*/, uint64_t /*offset*/, uint64_t /*size*/) override {}
    void set_times(const timespec& /*access*/, const timespec& /*modification*/) override {}

    void sync() override {
      storage_.on_io(name_);
      inode_->durable_content = inode_->content;
      if (const std::optional<std::string> name = std::exchange(inode_->unsynced_name, {})) {
        storage_.durable_names_[*name] = inode_;
      }
      storage_.on_io(name_);
    }

   private:
    SimulatedStorage& storage_;
    const std::string name_;
    const std::shared_ptr<Inode> inode_;
  };

  static bool is_in_directory(std::string_view name, std::string_view directory) {
    const size_t end = name.rfind('/');
    return (end == std::string_view::npos ? "." : name.substr(0, end)) == directory;
  }

  Names names_;
  Names durable_names_;
};

}  // namespace weir::client
