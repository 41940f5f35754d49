"""What `weir` does with each of Git's settings that can touch clone, fetch, checkout, add or push.

The list follows git-config(1). A test compares it with `git help --config` of each Git version, so
a new setting fails until it is classified here. Patterns are those of `fnmatch`, in any case.
"""

# The differential test varies these. Each item is a group of KEY=VALUE, in which {root} is the
# test's directory.
VARIED = [
    "add.ignoreErrors=true",
    "branch.autoSetupMerge=false",
    "branch.autoSetupMerge=simple",
    "branch.autoSetupRebase=always",
    "branch.main.mergeOptions=--no-stat",
    "checkout.workers=4 checkout.thresholdForParallelism=1",
    "committer.name=Other committer.email=other@example.com",
    "core.attributesFile={root}/attributes",
    "core.autocrlf=true",
    "core.autocrlf=input",
    "core.bigFileThreshold=40",
    "core.checkStat=minimal",
    "core.compression=0 core.looseCompression=0",
    "core.eol=crlf",
    "core.excludesFile={root}/ignore",
    "core.fileMode=false",
    "core.hooksPath={root}/template/hooks",
    "core.ignoreStat=true",
    "core.logAllRefUpdates=always",
    "core.logAllRefUpdates=false",
    "core.protectHFS=true core.protectNTFS=false",
    "core.safecrlf=true core.autocrlf=input",
    "core.sharedRepository=group",
    "core.sharedRepository=0640",
    "core.symlinks=false",
    "core.trustctime=false",
    "core.untrackedCache=true",
    "core.useReplaceRefs=false",
    "feature.experimental=true",
    "feature.manyFiles=true",
    "fetch.all=true",
    "fetch.followRemoteHEAD=never",
    "fetch.fsckObjects=true",
    "fetch.prune=false",
    "fetch.prune=true fetch.pruneTags=true",
    "fetch.recurseSubmodules=true",
    "fetch.writeCommitGraph=true",
    "filter.case.smudge={root}/swap-case filter.case.clean={root}/swap-case",
    "include.path={root}/included",
    "includeIf.gitdir:work/.path={root}/included",
    "includeIf.onbranch:nothing.path={root}/included",
    "index.recordEndOfIndexEntries=true index.recordOffsetTable=true index.threads=2",
    "index.skipHash=true",
    "index.sparse=true",
    "index.version=4",
    "init.defaultBranch=trunk init.defaultObjectFormat=sha256",
    "init.templateDir={root}/template",
    "merge.ff=false pull.ff=false pull.rebase=true",
    "protocol.version=0",
    "push.autoSetupRemote=true",
    "push.default=simple",
    "push.default=matching",
    "push.followTags=true",
    "push.useForceIfIncludes=true",
    "remote.origin.fetch=^refs/heads/team/*",
    "remote.origin.fetch=+refs/pull/*/head:refs/remotes/origin/pr/*",
    "remote.origin.fetch=refs/heads/topic:refs/copies/topic",
    "remote.origin.followRemoteHEAD=always",
    "remote.origin.prune=true remote.origin.pruneTags=true",
    "remote.origin.push=refs/heads/*:refs/heads/review/*",
    "remote.origin.tagOpt=--no-tags",
    "sparse.expectFilesOutsideOfPatterns=true",
    "submodule.recurse=true",
    "transfer.fsckObjects=true",
    "user.useConfigOnly=true",
]

# With one of these, a sync exits with 2 and names the setting. docs/users/settings.md lists them.
REFUSED = [
    "attr.tree=HEAD",
    "core.splitIndex=true",
    "merge.verifySignatures=true",
]

# Honoured, and covered by tests that need a particular scene.
TESTED_SEPARATELY = """
    branch.<name>.merge branch.<name>.pushRemote branch.<name>.rebase branch.<name>.remote
    clone.defaultRemoteName clone.filterSubmodules core.askPass core.bare core.commitGraph
    core.ignoreCase core.preferSymlinkRefs core.repositoryFormatVersion core.sparseCheckout
    core.sparseCheckoutCone
    core.worktree credential.* extensions.* filter.* hook.* http.* includeIf.* maintenance.auto
    maintenance.autoDetach
    protocol.allow protocol.<name>.allow remote.<name>.partialclonefilter remote.<name>.promisor
    remote.<name>.proxy* remote.<name>.pushurl remote.<name>.url remote.<name>.vcs
    remote.pushDefault safe.* transfer.credentialsInUrl url.* user.email user.name
""".split()

# These act only inside Git commands that `weir` runs: init, push, submodule, credential, the
# conversions of add, and the fetch from other remotes or under fsckObjects.
APPLIED_BY_GIT = """
    core.checkRoundtripEncoding core.gitProxy core.sshCommand fetch.fsck.* fetch.parallel
    init.defaultSubmodulePathConfig push.* remote.<name>.mirror remote.<name>.skipDefaultUpdate
    remote.<name>.skipFetchAll submodule.* user.signingKey
""".split()

# These change no file, index entry or ref that the commands leave.
WITHOUT_EFFECT = {
    "they tune speed, durability or the layout of packs, which weir decides itself": """
        commitGraph.* core.*LockTimeout core.createObject core.deltaBaseCacheLimit core.fsmonitor*
        core.fsync* core.lockfilePid core.multiPackIndex core.packed* core.preloadIndex
        fetch.bundle* fetch.negotiationAlgorithm fetch.unpackLimit pack.* promisor.*
        remote.<name>.advertisedAs remote.<name>.negotiation* splitIndex.* transfer.bundleURI
        transfer.unpackLimit
    """.split(),
    "they shape only Git's messages": """
        branch.<name>.description branch.sort core.abbrev core.quotePath core.warnAmbiguousRefs
        fetch.output fetch.showForcedUpdates
    """.split(),
    "they belong to other commands": """
        add.interactive.* branch.<name>.deleteMerged core.comment* core.editor core.notesRef
        core.pager core.whitespace maintenance.* merge.* pull.*
    """.split(),
    "the counterpart in Git overrides them": """
        checkout.defaultRemote checkout.guess init.defaultRefFormat
    """.split(),
    "they belong to other systems or transports, or to a server": """
        clone.rejectShallow core.alternateRefs* core.hideDotFiles core.precomposeUnicode
        core.restrictinheritedhandles core.unsetenvvars
        remote.<name>.receivepack remote.<name>.serverOption
        remote.<name>.uploadpack transfer.advertise* transfer.hideRefs
    """.split(),
    "weir has its own limit of 2,048 directories": ["core.maxTreeDepth"],
}

SECTIONS = """
    add attr branch checkout clone commitGraph committer core credential extensions feature fetch
    filter hook http include includeIf index init maintenance merge pack promisor protocol pull push
    remote safe sparse splitIndex submodule transfer url user
""".split()
