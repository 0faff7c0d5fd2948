package api

import "time"

const (
	// RouteNoticeCallID marks the responses that Request.AcceptsRouteNotices permits. No request may use it.
	RouteNoticeCallID = 1<<56 - 1
	// RouteNoticeLifetime is the time for which that permission lasts.
	RouteNoticeLifetime = 30 * time.Second
)
