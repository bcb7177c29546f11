"""Records what SQL clients saw while nodes failed, and judges it. See docs/internals/promises.md."""
