#include "client/transport/node_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/transport/proximity.h"
#include "net/address.h"
#include "util/error.h"
#include "wire/site.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kRefreshInterval = std::chrono::minutes(5);

std::string get_entry_url(const net::Url& url) {
  return url.get_origin() + url.path.substr(0, url.path.rfind('/'));
}

}  // namespace

std::vector<std::string> read_remembered_nodes(const Path& node_file, std::string_view url) {
  return read_node_file(node_file, get_entry_url(net::Url::parse(url))).urls;
}

NodeDirectory::NodeDirectory(std::string_view url, NodeDirectoryOptions options)
    : options_(std::move(options)) {
  set_url(url);
  const std::string entry_url = nodes_.get_url(0);
  if (!options_.node_file.empty()) {
    remembered_ = read_node_file(options_.node_file, entry_url);
    history_ = remembered_.history;
    nodes_.add_nodes(select_usable_urls(remembered_.urls));
    set_site(remembered_.site);
  }
  for (const std::vector<std::string>& cluster : options_.configured_clusters) {
    const std::vector<std::string> urls = select_usable_urls(cluster);
    if (std::ranges::count(urls, net::Url::parse(entry_url).get_origin()) > 0) {
      nodes_.add_nodes(urls);
    }
  }
}

void NodeDirectory::set_url(std::string_view url) {
  const net::Url parsed = net::Url::parse(url);
  if (parsed.path.empty()) {
    throw Error(ErrorCode::invalid_input, "the URL {} names no repository; expected {}/NAME.git",
                parsed.get_origin(), parsed.get_origin());
  }
  const size_t name_offset = parsed.path.rfind('/');
  const std::string entry_url = get_entry_url(parsed);
  const std::scoped_lock lock(mutex_);
  repository_path_ =
      parsed.path.substr(name_offset) + (parsed.path.ends_with(".git") ? "" : ".git");
  nodes_.add_nodes({entry_url});
  nodes_.retire_other_nodes({entry_url});
  site_nodes_ = {};
  const std::vector<std::string> urls = nodes_.get_urls();
  entry_node_ = std::ranges::find(urls, entry_url) - urls.begin();
}

NodeIndex NodeDirectory::get_entry_node() const {
  const std::scoped_lock lock(mutex_);
  return entry_node_;
}

std::string NodeDirectory::get_repository_url(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return nodes_.get_url(node) + repository_path_;
}

void NodeDirectory::follow_redirect(std::string_view url) {
  if (select_usable_urls({std::string(url)}).empty() && net::Url::parse(url).scheme != "https") {
    throw Error(ErrorCode::invalid_input, "the server redirects from https to {}",
                net::strip_credentials(url));
  }
  set_url(url);
}

std::optional<wire::HistoryIdentity> NodeDirectory::find_required_history(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return node == entry_node_ ? std::nullopt : history_;
}

bool NodeDirectory::accept_response(NodeIndex node, ResponseKind kind,
                                    const wire::HistoryIdentity& history) {
  const std::scoped_lock lock(mutex_);
  if (kind == ResponseKind::node_list) {
    listed_history_ = history;
  }
  if (!history_) {
    if (kind == ResponseKind::other) {
      return true;
    }
    // A file that states no history may list the nodes of any.
    if (node == entry_node_ && !remembered_.urls.empty()) {
      switch_history(node, history);
    }
    history_ = history;
  } else if (history != *history_) {
    // An old voter outlives a recovery, but has no quorum, without which it serves no refs.
    const bool is_current = kind == ResponseKind::refs || !history_->is_later_than(history);
    if (history.is_later_than(*history_) || (node == entry_node_ && is_current)) {
      switch_history(node, history);
    }
  }
  return history == *history_ || kind != ResponseKind::refs;
}

void NodeDirectory::switch_history(NodeIndex node, const wire::HistoryIdentity& history) {
  history_ = history;
  const std::string url = nodes_.get_url(node);
  nodes_.add_nodes({url});
  nodes_.retire_other_nodes({url, nodes_.get_url(entry_node_)});
  site_nodes_ = {};
  has_applied_remembered_distances_ = true;
  has_distances_ = false;
  refresh_time_ = Deadline::min();
  update_node_file({.urls = {url}, .history = history});
}

void NodeDirectory::record_site(NodeIndex node, ResponseKind kind, const net::Headers& headers) {
  const std::string name(headers.find(wire::kSiteHeader).value_or(""));
  std::vector<std::string> urls;
  if (kind == ResponseKind::node_list) {
    urls = select_usable_urls(absl::StrSplit(
        std::string(headers.find(wire::kSiteNodesHeader).value_or("")), ' ', absl::SkipEmpty()));
  }
  const std::scoped_lock lock(mutex_);
  if (kind == ResponseKind::node_list) {
    listed_site_ = {name, std::move(urls)};
  }
  if (name != site_name_) {
    set_site({name});
    has_applied_remembered_distances_ = true;
    refresh_time_ = Deadline::min();
  }
  const int64_t previous_time = site_nodes_.get_failure_time();
  site_nodes_.record_response(node);
  save_site_failure_time(previous_time);
}

void NodeDirectory::record_failure(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  const int64_t previous_time = site_nodes_.get_failure_time();
  site_nodes_.record_failure(node, get_unix_time());
  save_site_failure_time(previous_time);
}

void NodeDirectory::leave_site(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(site_nodes_.get_nodes(), node) > 0) {
    site_nodes_ = {};
  }
}

SiteNodes NodeDirectory::get_site_nodes() const {
  const std::scoped_lock lock(mutex_);
  return site_nodes_;
}

std::vector<NodeIndex> NodeDirectory::find_nodes(const std::vector<std::string>& urls) const {
  const std::vector<std::string> known_urls = nodes_.get_urls();
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < known_urls.size(); ++node) {
    if (std::ranges::count(urls, known_urls[node]) > 0) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void NodeDirectory::set_site(const RememberedSite& site) {
  site_name_ = site.name;
  site_nodes_ = SiteNodes(find_nodes(site.urls), site.failure_time);
  if (!site_nodes_.get_nodes().empty()) {
    nodes_.set_near_nodes(site_nodes_.get_nodes());
  }
}

void NodeDirectory::save_site_failure_time(int64_t previous_time) const {
  if (site_nodes_.get_failure_time() == previous_time || options_.node_file.empty()) {
    return;
  }
  RememberedNodes nodes = read_node_file(options_.node_file, nodes_.get_url(0));
  if (!nodes.site.urls.empty()) {
    nodes.site.failure_time = site_nodes_.get_failure_time();
    update_node_file(nodes);
  }
}

// A client that has never reached the site's nodes may be behind a firewall, and does not wait.
RememberedSite NodeDirectory::apply_listed_site() {
  std::unique_lock lock(mutex_);
  RememberedSite site = listed_site_;
  site.failure_time = site_nodes_.get_failure_time();
  if (site_nodes_.get_nodes().empty() && !site.urls.empty()) {
    lock.unlock();
    const bool is_reachable = !find_near_nodes(site.urls).empty();
    site.failure_time = is_reachable ? 0 : get_unix_time() - kMaxSiteWait.count();
    lock.lock();
  }
  set_site(site);
  return site;
}

// Requests carry credentials, so a node with another scheme, which may lack TLS, is not used.
std::vector<std::string> NodeDirectory::select_usable_urls(
    const std::vector<std::string>& urls) const {
  const std::string scheme = net::Url::parse(nodes_.get_url(get_entry_node())).scheme;
  const uint16_t default_port = scheme == "https" ? net::kHttpsPort : net::kHttpPort;
  std::vector<std::string> origins;
  for (const std::string& url : urls) {
    const std::optional<net::Url> parsed = net::Url::try_parse(url, default_port);
    if (parsed && parsed->scheme == scheme) {
      origins.push_back(parsed->get_origin());
    }
  }
  return origins;
}

// A process that makes a single request, such as a lazy fetch, stays with the node in its URL,
// unless its site has others.
void NodeDirectory::apply_remembered_distances() {
  const std::vector<NodeIndex> near_nodes = find_nodes(remembered_.near_urls);
  if (near_nodes.empty()) {
    return;
  }
  nodes_.set_near_nodes(near_nodes);
  nodes_.shuffle();
  has_distances_ = true;
  const int64_t age_seconds = get_unix_time() - remembered_.unix_time;
  if (age_seconds >= 0 && age_seconds < kRefreshInterval.count()) {
    refresh_time_ = get_deadline_after(kRefreshInterval - std::chrono::seconds(age_seconds));
  }
}

void NodeDirectory::refresh(absl::FunctionRef<std::vector<std::string>()> download_urls) {
  {
    const std::scoped_lock lock(mutex_);
    if (!std::exchange(has_applied_remembered_distances_, true)) {
      apply_remembered_distances();
      if (has_distances_) {
        return;  // The first response will show whether the cluster is busy.
      }
    }
    // The queue on a busy node's link would be taken for distance.
    if (Clock::now() < refresh_time_ || (has_distances_ && nodes_.has_busy_node())) {
      return;
    }
    refresh_time_ = get_deadline_after(kRefreshInterval);
  }
  absl::Cleanup allow_next_refresh = [&] {
    const std::scoped_lock lock(mutex_);
    refresh_time_ = Deadline::min();
  };
  const size_t known_node_count = nodes_.get_count();
  std::vector<std::string> urls = ask_remembered_cluster(download_urls);
  if (urls.empty()) {
    urls = select_usable_urls(download_urls());
  }
  RememberedNodes learned{.urls = urls, .unix_time = get_unix_time()};
  {
    const std::scoped_lock lock(mutex_);
    if (listed_history_ && listed_history_ != history_) {
      return;
    }
    learned.history = history_;
    refresh_time_ = get_deadline_after(kRefreshInterval);
    if (!urls.empty()) {
      nodes_.add_nodes(urls);
      std::vector<std::string> kept_urls = urls;
      kept_urls.push_back(nodes_.get_url(entry_node_));
      nodes_.retire_other_nodes(kept_urls);
    }
  }
  std::move(allow_next_refresh).Cancel();
  learned.site = apply_listed_site();
  learned.near_urls = nodes_.get_count() > 1 ? measure_distances() : urls;
  if (!urls.empty()) {
    remember_nodes(learned, nodes_.get_count() > known_node_count);
  }
}

std::vector<std::string> NodeDirectory::measure_distances() {
  std::vector<NodeIndex> near_nodes = get_site_nodes().get_nodes();
  if (near_nodes.empty()) {
    near_nodes = find_near_nodes(nodes_.get_urls());
  }
  nodes_.set_near_nodes(near_nodes);
  // The connection to the entry node is already open, so the nodes are shuffled only if one is
  // busy.
  if (!has_distances_.exchange(true) && !near_nodes.empty() && nodes_.has_busy_node()) {
    nodes_.shuffle();
  }
  std::vector<std::string> near_urls(near_nodes.size());
  std::ranges::transform(near_nodes, near_urls.begin(),
                         [&](NodeIndex node) { return nodes_.get_url(node); });
  return near_urls;
}

// A remembered address may belong to another cluster by now. So a node list counts only if it names
// the node in the URL, and the remembered nodes that it does not name are retired.
std::vector<std::string> NodeDirectory::ask_remembered_cluster(
    absl::FunctionRef<std::vector<std::string>()> download_urls) {
  if (options_.cluster_file.empty() || nodes_.get_count() > 1) {
    return {};
  }
  const std::string entry_url = nodes_.get_url(0);
  nodes_.add_nodes(select_usable_urls(read_cluster_file(options_.cluster_file, entry_url)));
  if (nodes_.get_count() == 1) {
    return {};
  }
  absl::Cleanup clear_cluster = [&] {
    nodes_.retire_other_nodes({nodes_.get_url(get_entry_node())});
  };
  try {
    std::vector<std::string> urls = select_usable_urls(download_urls());
    if (std::ranges::count(urls, entry_url) > 0) {
      std::move(clear_cluster).Cancel();
      return urls;
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::overloaded) {
      throw;
    }
  }
  return {};
}

void NodeDirectory::remember_nodes(const RememberedNodes& nodes, bool has_new_node) const {
  const std::scoped_lock lock(mutex_);
  if (!options_.node_file.empty()) {
    // Another thread or process may have switched the history since the list was received.
    const auto saved_history = read_node_file(options_.node_file, nodes_.get_url(0)).history;
    if (saved_history && saved_history != nodes.history) {
      return;
    }
  }
  update_node_file(nodes);
  if (!options_.cluster_file.empty() && has_new_node) {
    update_cluster_file(options_.cluster_file, nodes_.get_url(entry_node_), nodes.urls);
  }
}

// After a redirect the nodes belong to another URL, and may need other credentials.
void NodeDirectory::update_node_file(const RememberedNodes& nodes) const {
  if (!options_.node_file.empty() && options_.updates_node_file) {
    write_node_file(options_.node_file, nodes_.get_url(0),
                    entry_node_ == 0 ? nodes : RememberedNodes());
  }
}

}  // namespace weir::client
