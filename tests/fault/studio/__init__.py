"""One run that has an upgrade, sites, a build farm, bundles and sign-in together."""
