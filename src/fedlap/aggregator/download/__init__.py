"""Building, caching and serving revisions, patches and assets."""
