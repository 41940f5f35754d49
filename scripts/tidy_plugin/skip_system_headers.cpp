// A plugin for `clang-tidy --load`, which limits the checks to the project's own declarations.
// clang-tidy 19 also runs them on all system headers, and then discards those findings. That takes
// over 80% of its time.

#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

#include <memory>
#include <string>
#include <vector>

namespace {

class ScopeConsumer : public clang::ASTConsumer {
 public:
  void HandleTranslationUnit(clang::ASTContext& context) override {
    const clang::SourceManager& sources = context.getSourceManager();
    std::vector<clang::Decl*> declarations;
    for (clang::Decl* declaration : context.getTranslationUnitDecl()->decls()) {
      // A declaration that a macro such as TEST() makes is located where the macro is used.
      const clang::SourceLocation location = declaration->getLocation();
      if (location.isValid() && !sources.isInSystemHeader(location)) {
        declarations.push_back(declaration);
      }
    }
    context.setTraversalScope(declarations);
  }
};

class ScopeAction : public clang::PluginASTAction {
 public:
  ActionType getActionType() override { return AddBeforeMainAction; }

 protected:
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance& /*compiler*/,
                                                        llvm::StringRef /*file*/) override {
    return std::make_unique<ScopeConsumer>();
  }

  bool ParseArgs(const clang::CompilerInstance& /*compiler*/,
                 const std::vector<std::string>& /*arguments*/) override {
    return true;
  }
};

const clang::FrontendPluginRegistry::Add<ScopeAction> kRegistration(
    "skip-system-headers", "Limits the traversal of the AST to the project's declarations");

}  // namespace
