"""Steps that several test files share, with a module for each subject. No test imports from another."""
