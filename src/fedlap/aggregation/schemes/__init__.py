"""The interface of an aggregation scheme, the plain scheme, and the formats that both schemes share."""
