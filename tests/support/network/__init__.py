"""Sites on an emulated wide-area network, and a cluster on them."""
