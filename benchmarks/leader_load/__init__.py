"""The load of the coordinators' leader, with real coordinators and stub aggregators."""
